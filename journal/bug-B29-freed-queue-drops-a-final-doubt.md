# B29. Freeing a C queue dropped a final doubt, and `resolve` then said "not sent" of a debit that ran

**Found by** an independent check of the native clients, on real processes.

**How it showed.** A debit was started on a queue. It ran and committed, but its replies were cut off until its receipt had expired, so it finished in a final doubt.
The queue was freed with that completion not taken. `tidemark_resolve` gave `TIDEMARK_ENDED`, which says that nothing was sent. That happened in 3 runs of 3.

**Cause.** A queue that is freed kept only replies for a later resolve. The Rust session tells of a final doubt once, and says "ended" from then on.

**Fix.** The queue also keeps a final doubt (`Outcome::is_told_once` in `crates/c/src/session.rs`). C++ and C# free their queues by the same function.
Every other failure either had no effect, or is told again by the session.

**Test.** The scenario `a_final_doubt_that_was_never_taken_from_its_queue_is_told_by_resolve`, which replaces the cluster under a command. It failed before the fix.
The independent check's case now gets `TIDEMARK_IN_DOUBT_FINAL`.

**Cost.** None.

**An independent attempt.** A check had 24 debits in doubt as their cluster was replaced, and freed their queues at different moments. Each gave its final doubt once.
