# D165. BullMQ fails every job once it must trim 100,000

**Open.** The independent check of real applications found it on 3dcb6e1e.

**How it shows.** After `removeOnComplete` is turned on for a queue with 100,000 finished jobs, BullMQ marks every new job as failed, though it ran.

Promise: BullMQ works unmodified in a numbered database.

Trigger: BullMQ keeps finished jobs by default. A user who sees memory grow then sets removeOnComplete: { count: 1000 }. There is no fault.

It needs node with bullmq. To save time, the finished jobs are written directly.

**Cause.** The script that finishes a job also deletes all the surplus. That is too much work (crates/store/src/limits.rs), so all of it is undone, and the next job meets the same surplus. Redis does it once.

**Attempt.** Each job costs about 4,700 units, so 65,000 were too many. A script now earns more work for each key that it deletes, up to twice the bound.
It gets no more processor time, so the longest that a script can hold a worker is unchanged. That moves the threshold to about 120,000, if the machine trims them in 0.6 s.

No bound would cure it. The script is one atomic operation, and every commit in the cluster waits for it. A cure must let a worker renew its lease, and commit its other shards, in the middle of a script.

The case now has 200,000 jobs, so that its verdict does not depend on the machine's speed. `a_script_that_deletes_keys_may_do_up_to_twice_the_work` guards the first 100,000.

**Test.** `D165_bullmq_fails_every_job_once_it_must_trim.py` in `tests/bugs/cases`.
