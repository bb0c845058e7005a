# B520. An order that a gateway has held up runs twice

**Fixed.** Someone who did not write `CHAIN ONCE` [argued it](901-a-deadline-that-forgot-a-wait.md). The test is `B520_an_order_that_waited_out_a_gateways_pause_runs_twice.py`.

**How it shows.** A client sends an order with no token to a gateway that is paused or cut off, sends it again elsewhere, and keeps its first connection open. The name expires, the fault ends, and the order runs again.
On 7e871b64 that happened in 12 of 12: three faults, on the fast, durable and session ports and after `SESSION BEGIN`.

**Cause.** After a gap, a gateway drops a write only if its client has hung up. The home [doubts an old stamp](940-chain-once.md), but the gateway stamped the order when it read it, or sent a doubted one again as a retry.

**Fix.** A gateway begins no order that may be half as old as its name's seconds.

- A connection that is suspect after a gap has a *backlog*: what it held, and what comes in the second after its input resumes. That counts as sent when the gap began.
- Only a gap or an unanswered attempt makes an order too late. At first any wait did, and in 2 of 6,400 seeds an order that had only waited its turn was refused with no fault.
- Once its time is up, the client sends an order only if an earlier attempt may have run, with that attempt's stamp, and never as a retry. So it still gets an outcome that has a receipt.
- Otherwise it fails at its usual deadline.
- Someone who did not write this showed that a token's order still ran twice, if it was repeated without that token. So a `DO` or `RETRY` that has not been sent in time is not sent either.

| Option | Result |
| --- | --- |
| Refuse every order in a backlog | Not built. A pause of 0.6 s would fail orders whose names live for a day |
| Take all input as old while its connection is suspect | Not built. After an outage of 30 s, a pool's connections would refuse names of a minute for 30 s more |
| End the order's deadline at half its seconds | It held in the case, but 13 of 55 seeds saw `INDOUBT` before the timeout, and an order that only waited for its commit would get it too |

**Cost.** After a gap, each older connection's first second of orders may fail although they are new, if their seconds are under about four times the gap.

**Left.** With no gap, an order may still wait for its home until its deadline, so its seconds must be well over `op_timeout_ms`.
A gateway cannot see how long an order waited in the client or its network, behind a blocking command or unread replies, or unread in a flood. A retry that is already on its way is not judged, so a rollback and then a pause can still do it.
Nor is a token's attempt that has once been sent to its home. Repeat that with its token.
