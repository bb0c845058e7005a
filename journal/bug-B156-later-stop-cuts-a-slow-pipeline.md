# B156. A stop that begins seconds later still cuts a slow pipeline

An independent check of [B151](bug-B151-clean-stop-cuts-a-slow-pipeline.md)'s fix found it on dc898d22.

- **Promise:** P167, "a stock client has nothing to repeat".
- **Trigger:** B151's, but the stop begins 4 s after the pipeline was sent. An `INCR` runs twice.
- **Cause:** the cutoff was part of the state that waits for a pipeline's end. That end was soon certain here, and the cutoff went with the state.

**Fix.** The connection keeps the cutoff, unless a drained worker calls off its stop for a transaction.

**Test.** `B156_a_later_stop_cuts_a_slow_pipeline.py` in `tests/bugs/cases`.
