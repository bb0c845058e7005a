# B90. After a cut of 8 s, BullMQ repeats every job that was in progress

**Open.** The independent check of real applications found it on 3dcb6e1e.

**How it shows.** After a fault that lasts over 3 s, BullMQ on the durable port runs jobs a second time.

Promise: BullMQ works unmodified, and on the durable port a rollback loses no accepted job and repeats none.

Trigger: the gateway cannot use the database's shard for longer than op_timeout_ms. Here its machine is cut off for 8 s. A reboot with one copy, or of the only coordinator, is as long. BullMQ has its default settings.

It needs node with bullmq.

**Cause.** The gateway then fails each command with INDOUBT or TRYAGAIN, on a connection that stays open. Libraries wait out only a broken connection or LOADING, which is how Redis is away. BullMQ gives up marking the job done, and later finds it stalled.

**Tried.** With `op_timeout_ms = 25000`, this case and D123's each passed, in one run. So holding commands through the cut is enough. That cannot be the default, since redis-py sends its writes again after 5 s of silence.
A longer timeout for ioredis alone, which has none of its own, was not built. Its other users would lose their errors after 3 s, and a clean stop would have to cut such waits short. It is the fix to try next.

**Test.** `B90_bullmq_repeats_jobs_after_an_outage.py` in `tests/bugs/cases`.
