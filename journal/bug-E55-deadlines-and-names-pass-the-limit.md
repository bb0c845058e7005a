# E55. Deadlines and longer names took a worker far past its memory limit

**Found by** the independent check of the promises, on real processes. 253b789 does the same.

**How it showed.** A worker was full at a limit of 16 MiB. Then 400,000 `EXPIRE`s took it to 34 MiB, and as many `SMOVE`s to sets with names of 1,000 bytes took it to 395 MiB. `RENAME` did the like. That breaks P45.

**Cause.** These commands are allowed at the limit, since they mostly move data or lead to its removal. Only a name of over 1,024 bytes was compared with the limit.

**Fix.** Setting a deadline, `RENAME` and `SMOVE` now look at what they have added on balance (`within_memory` in `store/src/db.rs`). If that is anything, and the worker would be over 2 MiB past its limit, the request is undone and gets `OOM`.
That covers `GETEX` too, and replaces the rule for long names.

**Test.** `commands_that_are_allowed_at_the_limit_add_no_more_than_the_slack` in `crates/server/src/worker/tests/memory.rs`, which failed before the fix. It also requires that changes which add nothing still run.

**Cost.** A full worker takes only about 40,000 new deadlines until some keys go. Redis takes any number. `DEL`, and a deadline that has passed, always work.

**An independent attempt.** A check compared 18,000 requests at the limit with a model, through six kills. Of those, 2,245 got `OOM`. No answer was wrong, and the memory stayed within the 2 MiB.
