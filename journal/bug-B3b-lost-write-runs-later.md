# B3b. A write that was told lost ran after the rollback

**How it showed.** A credit's first attempt waited in a paused gateway. Its repeat was answered and rolled back, and the session refunded the debit. Then the first attempt ran.

**Cause.** The write's receipt was undone with it. The late attempt's token had lost nothing, so its gateway moved it into the new world-line.

**Fix.** A request now carries its token's own world-line. A shard doubts a `DO` whose token is from before a rollback that undid a change to that session's receipt there,
or from before the world-line in which this tenure began to serve (`dpr/src/receipts/losses.rs`). A gateway's own resend is doubted too, since it may be the late attempt.
The checkers no longer excuse a lost write that survives, and a token's command in doubt keeps its order again.

**Tests.** `a_write_that_was_rolled_back_runs_again_only_as_a_retry` in the worker, and the model in `crates/dpr/tests/model/retry.rs`. The simulator catches the planted bugs
"trust a token from before an undo" and "trust a token from before a load", which together are the old behaviour.

**Cost.** Four bytes in a token's request. After a rollback, a token's first write gets one `INDOUBT` if it goes to a shard that was loaded again, or one that undid that session's
work. Any other reply renews the token first. A shard remembers up to 16,384 sessions, in about half a mebibyte that does not count against the memory limit.

**An independent attempt to break it.** A review of loads, moves and skipped world-lines found nothing. Nor did late repeats of pops in the runs described under [A12](bug-A12-pops-lose-their-replies.md). The checker took a session's first token to be as old as the run, and now dates it from the session's start. Its allowance has tests.
