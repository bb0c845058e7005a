# The session port refuses libraries that resend only some commands

## The problem

After a break, ioredis sends again only what was unanswered. If the debit had its error and the credit had none, the credit runs alone in a new session.
[A162](bug-A162-clean-restart-resends-a-lone-credit.md) to A165, A167 and A168 are all that scene, and the fix of the first caused three of the others.
The new connection has the same bytes as a program that only credits ([A163](bug-A163-halt-ends-with-its-connection.md)), so a server must run both or refuse both.

## Options

| Option | Outcome |
| --- | --- |
| Choose better moments to close | Tried three times. A connection can break at any byte |
| Refuse every client's writes until `SESSION BEGIN` | Exact, but `redis-cli SET` and default redis-py fail on the default port |
| Make these libraries' commands wait out a fault | A prototype had four more schedules in which a write runs twice or late |
| Refuse only the libraries that are known to do it | Chosen. With the debit's worker hung and a break, the gold was 130 before, and is 100 |

## Details

- A name of another library outranks the bare `INFO`, or a redis-py program that began with `info()` could never write. `HELLO` may come before that `INFO`, since ioredis 6 sends it.
- Once shown, the habit stays, through `RESET` and later names. A name that comes late counts from then on.
- A write could join a run of reads in `Run::extend`, which bypasses `start_data`. That needed its own check.
- `WATCH` is refused, since it is a write to its shard and guards only writes. So is `SESSION WAIT` with no token, which would speak for the wrong session if it were sent again.
- Seven lists of names became the one table in `libraries.rs`.

## What could not be deleted

We expected to lose `withheld.rs` and the session port's `may_resend` branches. They serve redis-py and every other client that still writes there.
The count of whole packets in `stopping.rs` was deleted, and put back when node-redis proved to need it ([A175](bug-A175-node-redis-sends-the-rest-after-a-break.md)).
[D199](bug-D199-clean-stop-refuses-writes-at-once.md) stays open, since what is left of it concerns redis-py and GLIDE.

## Cost

Default ioredis, iovalkey and Lettuce must move to the durable port. A tool that gives no name and opens with a bare `INFO` is refused too. Lettuce itself was not run.

## Tests that changed

| Test | Change |
| --- | --- |
| The cases of A163, A164 (two), A167 and A168 | Deleted, since their ioredis can no longer write. A new case of A163 has the scene that they shared |
| The case of A162 | On the durable port |
| The case of A165, two tests in the gateway's `stopping.rs` and a row in `patience.rs` | With node-redis |
| `withheld.rs` | Two rows that opened with a bare `INFO` went to `resenders.rs` |
| `intake.rs`, on a pipeline's excess | It also expects the two lines that end the halt |
| `clients/stock/test_settings.py` | ioredis left two tests of default writes, and expects `NOSESSION` in a third. One test awaits the halt's end in place of `SESSION RESET`. One sees a new connection by a read, and not by a wait |
| `clients/stock/test_parted.py` | The advice for A163 went, with its test. The chain is on the durable port, and the watch on the session port follows `SESSION BEGIN` |
| The TypeScript library's `commands.test.ts` | Its reference ioredis is on the durable port |
| The fault runner | ioredis has no session of its connection's. The proxy passes on the end of a halt, and takes the hang-up for no fault |
