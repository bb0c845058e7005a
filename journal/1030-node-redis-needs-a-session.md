# 1030. node-redis needs a session, and a halt may end in place

**Problem.** At its defaults node-redis parts a credit from its debit in two ways that no server sees: after a break (A175), and when a call has waited 5 s (A636).
The guards that tried to end its halts safely kept it halted instead (D256, D257).

| Option | Outcome |
| --- | --- |
| Advice in the manual | It was there for A175, and defaults stayed wrong |
| Stop promising a prefix before `SESSION BEGIN` | It ends halts for everyone, by dropping a promise that redis-py keeps. Not built |
| Refuse its writes until `SESSION BEGIN`, as [ioredis's](710-refusing-libraries-that-resend.md) | Chosen. With the break, 30 gold was made before, and none is now |

**A halt then needs no new connection.** A halt exists to hold back a credit, and these libraries can send none. So once all is answered, the connection just gets a new session.
We had disconnected them, which needed a trial of each library, lost a `SELECT` that was sent by hand, and left Lettuce halted. That way out is deleted, with its guards for long pieces and failed watches, and two guards in a clean stop.

**GLIDE was left as it is.** Its calls that are not awaited have no order to keep, and a batch fails whole.

**Cost.** Default node-redis must use the durable port.

**Programs that follow the old manual** send `SESSION BEGIN`, and keep the timeout. New settings alone left those as wrong as before. But what makes a call wait is nearly always the gateway, which read only 64 KiB ahead.
So it now reads node-redis ahead as it does redis-py, and refuses the excess. That halts the session before any call is 5 s old, so what survives is a prefix. A loader that has turned its timeout off must say so by its name.

## Tests that changed

| Test | Change |
| --- | --- |
| The cases of D256 and D257 | Deleted, since their first write is refused. One test of the gateway has both scenes, with reads |
| The case of A165, and a test in `stopping.rs` | node-redis sends `SESSION BEGIN` once |
| The case of A175 | It has the defaults, and not the advice |
| `its_backlog_is_refused_since_it_would_drop_the_rest_of_a_pipeline` | Deleted. No library that keeps its replies can now write there without a session |
| Three tests of `dismissal.rs` on disconnections | Replaced by that one test |
| Three tests of go-redis | They also expect the two lines that end a halt |
| `clients/stock` | node-redis left three tests of default writes, and expects `NOSESSION` in two |
