# D193. An outage of over 3 s ends rq's busy workers, and accepted jobs never run

**Open.** An independent check found it. It is the sibling of [B90](bug-B90-bullmq-repeats-jobs-after-outage.md) and [D122](bug-D122-idle-consumer-dies-in-outage.md) that their fixes left out. [550](550-patient-connections.md) notes that rq still gets errors, but the manual made no exception.

- **Promise:** P244. rq works unmodified, and "on the durable port a rollback loses no accepted job" (clients/stock/README.md).
- **Trigger:** three nodes with two copies. rq 3.1.0's workers, at their defaults, are working off a queue when their gateway's machine is cut off from the others for 8 s.
- **How it shows:** up to two workers exit for good, and two or three accepted jobs never run. rq marks them failed, as "Work-horse terminated unexpectedly", or minutes later as "Job was stuck in intermediate queue". They are not deleted, but somebody must queue them again. In a longer run with several cuts both workers exited, and the queue stopped.
- **Repeated:** 3 of 3 with eight workers, and 3 of 4 with four, so the case is in `by_chance`. With a cut of 1.5 s, 0 of 3.
- **Cause:** redis-py's connections are never patient (`crates/gateway/src/client/timeout_policy.rs`), so a command gets `INDOUBT` after `op_timeout_ms`. rq takes that for final, though the command may have taken a job.

**The attempt.** The proposal was to know a worker's connections by their `rq:` keys, and make them patient, since a worker raises its pool's `socket_timeout`. It was not built, because such a connection can still time out and send a write again:

- rq changes only the settings for the pool's later connections. One that was made before the worker keeps its 5 s (seen with rq 3.1.0), and sends the same commands.
- The others get `worker_ttl` less 5 s. That is 415 s by default, but 25 s with a `worker_ttl` of 30, and patience has no limit.

A repeated write could take a second job or queue one twice, with no sign. The error leaves the job among the failed ones. A longer `op_timeout_ms` has the same flaw, so the manual does not advise it.

**Test.** `D193_an_outage_ends_rqs_busy_workers.py` in `tests/bugs/cases`.

**What to do.** Run workers under a supervisor, and queue the failed jobs again.
