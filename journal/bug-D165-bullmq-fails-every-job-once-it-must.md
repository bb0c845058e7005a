# D165. BullMQ fails every job once it must trim 100,000

**Open.** The independent check of real applications found it on 3dcb6e1e.

**How it shows.** After `removeOnComplete` is turned on for a queue with 100,000 finished jobs, BullMQ marks every new job as failed, though it ran.

Promise: BullMQ works unmodified in a numbered database.

Trigger: BullMQ keeps finished jobs by default. A user who sees memory grow then sets removeOnComplete: { count: 1000 }. There is no fault.

It needs node with bullmq. To save time, the finished jobs are written directly.

**Cause.** The script that finishes a job also deletes all the surplus. That is too much work (crates/store/src/limits.rs), so all of it is undone, and the next job meets the same surplus. Redis does it once.

**Attempt.** Each job costs about 4,700 units, so 65,000 were too many. A script now earns more work for each key that it deletes, up to twice the bound.
That moved the threshold to about 120,000, but only if the machine trimmed them in 0.6 s. On a loaded machine the first case, with 100,000, still failed two jobs of five.

**Narrowed.** A script now earns time too, up to 1.2 s in all, by how many fewer keys there are than when it began. So making and deleting a key earns none. That case then held in four runs of four, under a like load.
The cost is that such a script can hold commits for that long: a durable write waited 1.4 s behind one that was undone. There was no rollback.

**An attempt that failed.** A build gave such a script work and time without a bound. These are single runs on a loaded machine.

| Jobs to trim | Outcome | A durable write waited |
| --- | --- | --- |
| 100,000 | Completed | 0.7 s |
| 200,000 | Completed | 1.9 s |
| 500,000 | Failed, once with the error for a command that has hung its worker twice | 3 s, its whole timeout |
| 1,000,000 | Still too much work | 0.8 s |

No bound would cure it. The script is one atomic operation, and every commit in the cluster waits for it. A cure must let a worker renew its lease, and commit its other shards, in the middle of a script.

The case now has 200,000 jobs, so that its verdict does not depend on the machine's speed. `a_script_that_deletes_keys_may_do_up_to_twice_the_work` and `a_script_that_leaves_fewer_keys_may_take_up_to_twice_the_time` guard the first 100,000.

**Test.** `D165_bullmq_fails_every_job_once_it_must_trim.py` in `tests/bugs/cases`.

**What to do.** Call `queue.clean` first.
