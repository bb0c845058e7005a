# D165. BullMQ fails every job once it must trim 100,000

**Open.** The independent check of real applications found it on 3dcb6e1e.

**How it shows.** After `removeOnComplete` is turned on for a queue with 100,000 finished jobs, BullMQ marks every new job as failed, though it ran.

Promise: BullMQ works unmodified in a numbered database.

Trigger: BullMQ keeps finished jobs by default. A user who sees memory grow then sets removeOnComplete: { count: 1000 }. There is no fault.

It needs node with bullmq. To save time, the finished jobs are written directly.

**Cause.** The script that finishes a job also deletes all the surplus. That is too much work (crates/store/src/limits.rs), so all of it is undone, and the next job meets the same surplus. Redis does it once.

**Test.** `D165_bullmq_fails_every_job_once_it_must_trim.py` in `tests/bugs/cases`.
