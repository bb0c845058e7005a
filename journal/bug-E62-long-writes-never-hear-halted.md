# E62. A halted library whose writes were all long never heard `HALTED`

**Found by** the independent check of the fix for [B43](bug-B43-repeated-write-told-not-run.md), on real processes. That fix caused it.

**How it showed.** Default redis-py wrote 2,000 bytes at a time to the session port, and one stall halted it. On the healthy cluster each later write got `INDOUBT` at once, and nothing said to send `SESSION RESET`.

**Cause.** Only an idle connection ended a first pipeline of long pieces, and time spent waiting for a reply did not count as idle. The `INDOUBT` that replaced `HALTED` also dropped its advice.

**Fix.** The client has rested if it has sent nothing for the timeout while no command waited to start, since the rest of a repeat would have come by then (`gateway/repeat.rs`). So the write after one that timed out gets `HALTED`.
An `INDOUBT` that stands for `HALTED` now says that the session is halted, and to send `SESSION RESET`.

**Tests.** `a_library_whose_writes_are_all_long_hears_that_a_timeout_has_halted_it` and `a_write_that_is_in_doubt_behind_a_halt_is_told_how_to_end_the_halt`, in `crates/server/tests/gateway/repeat.rs`. Both failed before the fix.
The independent check's script then gave `HALTED` to 6 writes of 6.

**Cost.** A repeat that pauses for the whole timeout between two pieces counts as new work, even if the first was unanswered for that time.

**What is left.** If the halt comes sooner after the client's last input, as at a rollback or in the middle of a pipeline, its long writes still get `INDOUBT` until it rests. They may be a repeat, and they carry the advice.
