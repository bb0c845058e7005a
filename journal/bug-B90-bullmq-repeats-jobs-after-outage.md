# B90. After a cut of 8 s, BullMQ repeats every job that was in progress

The independent check of real applications found it on 3dcb6e1e.

**How it shows.** After a fault that lasts over 3 s, BullMQ on the durable port runs jobs a second time.

Promise: BullMQ works unmodified, and on the durable port a rollback loses no accepted job and repeats none.

Trigger: the gateway cannot use the database's shard for longer than op_timeout_ms. Here its machine is cut off for 8 s. A reboot with one copy, or of the only coordinator, is as long. BullMQ has its default settings.

It needs node with bullmq.

**Cause.** The gateway then fails each command with INDOUBT or TRYAGAIN, on a connection that stays open. Libraries wait out only a broken connection or LOADING, which is how Redis is away. BullMQ gives up marking the job done, and later finds it stalled.

**Tried.** With `op_timeout_ms = 25000`, this case and D123's each passed, in one run. So holding commands through the cut is enough. That cannot be the default, since redis-py sends its writes again after 5 s of silence.

**Fix.** The gateway knows BullMQ's connections by their scripts' keys, and pursues their commands with no deadline. [550](550-patient-connections.md) has what the libraries do, and the other options.

**Cost.** Those connections are not answered within `op_timeout_ms` (P34). All others still are.

**Tests.** `B90_bullmq_repeats_jobs_after_an_outage.py` and `B90_busy_queues_and_broadcasts_outlast_stalled_commits.py` in `tests/bugs/cases`, and `crates/gateway/tests/gateway/untimed.rs`.
