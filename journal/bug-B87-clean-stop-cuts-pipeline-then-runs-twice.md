# B87. A clean stop cuts a pipeline that pauses, and it runs twice

**Open.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: a node that stops "lets a pipeline that has written run to its end. So a stock client has nothing to repeat". B61 is listed as fixed.

Trigger: default redis-py sends one pipeline of 6,000 INCRs, while its node is restarted cleanly. The client's process is held up for 0.4 s between two of its sends, as by a garbage collector or another thread. (redis-py sends a pipeline in pieces of 6 kB, each of whole commands.) The gateway takes the pause for the pipeline's end, and closes. redis-py sends all of it again, and returns with no error.

**Cause.** `crates/gateway/src/stopping.rs` guesses that a pause of 250 ms ends a pipeline.

**Test.** `B87_a_clean_stop_cuts_a_pipeline_that_then_runs_twice.py` in `tests/bugs/cases`.
