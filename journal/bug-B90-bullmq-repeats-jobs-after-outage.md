# B90. After a cut of 8 s, BullMQ repeats every job that was in progress

**Open.** The independent check of real applications found it on 3dcb6e1e.

**How it shows.** After a fault that lasts over 3 s, BullMQ on the durable port runs jobs a second time.

Promise: BullMQ works unmodified, and on the durable port a rollback loses no accepted job and repeats none.

Trigger: the gateway cannot use the database's shard for longer than op_timeout_ms. Here its machine is cut off for 8 s. A reboot with one copy, or of the only coordinator, is as long. BullMQ has its default settings.

It needs node with bullmq.

**Cause.** The gateway then fails each command with INDOUBT or TRYAGAIN, on a connection that stays open. Libraries wait out only a broken connection or LOADING, which is how Redis is away. BullMQ gives up marking the job done, and later finds it stalled.

**Tried.** With `op_timeout_ms = 25000`, this case and D123's each passed, in one run. So holding commands through the cut is enough. That cannot be the default, since redis-py sends its writes again after 5 s of silence.

**No fix keeps every promise.** A gateway that is cut off for longer than its timeout can do four things with a write.

| It can | That breaks |
| --- | --- |
| Give an error | P244. By default ioredis repeats a command only when its connection breaks, so the error reaches BullMQ or socket.io |
| Close the connection | P38. ioredis would also send again a write that may have run |
| Stay silent | P34, which promises an answer within about `op_timeout_ms` |
| Report success | The durable port's promise, since nothing is committed |

Silence for eight timeouts was designed, only for Node.js clients in a numbered database. It was not built: it narrows P34, and a longer cut would show the bug again.
An operator whose clients all wait without a limit can choose that silence, by raising `op_timeout_ms`.

**Test.** `B90_bullmq_repeats_jobs_after_an_outage.py` in `tests/bugs/cases`.
