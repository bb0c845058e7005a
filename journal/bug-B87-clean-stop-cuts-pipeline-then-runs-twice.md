# B87. A clean stop cuts a pipeline that pauses, and it runs twice

The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: a node that stops "lets a pipeline that has written run to its end. So a stock client has nothing to repeat". B61 is listed as fixed.

Trigger: default redis-py sends one pipeline of 6,000 INCRs, while its node is restarted cleanly. The client's process is held up for 0.4 s between two of its sends, as by a garbage collector or another thread. (redis-py sends a pipeline in pieces of 6 kB, each of whole commands.) The gateway takes the pause for the pipeline's end, and closes. redis-py sends all of it again, and returns with no error.

**Cause.** `crates/gateway/src/stopping.rs` guesses that a pause of 250 ms ends a pipeline.

**Fix.** Behind a piece of 1 KiB or more, a pause releases the replies but no longer closes the connection. It stays open for 9 s of the stop, and what comes is run or refused. [411](411-a-pause-is-no-end.md) has the options.

**Cost.** Such a connection makes a stop take 9 s, and gets errors from the fifth second. A client that is silent within a pipeline until the gateway must exit is still cut.

**Tests.** `a_pipeline_that_pauses_between_two_pieces_is_answered_whole` in the gateway's tests, and `B87_a_clean_stop_cuts_a_pipeline_that_then_runs_twice.py` in `tests/bugs/cases`.
