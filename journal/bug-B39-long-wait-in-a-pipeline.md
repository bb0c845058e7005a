# B39. A long wait in a pipeline made a stock client write twice

**Found by** the author of the fix for [B36](bug-B36-sweep-at-the-front.md), by reading, and then shown on real processes.

**How it showed.** Default redis-py sent `INCR` and `WAITAOF 1 0 0` as one pipeline on the fast port, as our documents advise. The coordinator was paused for 5.6 s. redis-py sent both again, and the counter was 2.

**Cause.** A wait took as long as it asked for, whatever ran before or behind it. The contract only asked clients to keep their timeout longer.

**Fix.** B36's rule covers waits, with a token or without. In a library's pipeline that has written, a wait gets `TRYAGAIN` after one and a half timeouts of silence. It does not get 0, since its own time is not up.
A write that has waited behind a longer wait is refused.

**Tests.** `a_wait_ends_in_time_if_its_pipeline_has_written` and the two after it in `crates/server/tests/gateway/silence.rs` failed before the fix. A fourth checks that a lone wait has no limit. On real processes the counter is now 1.

**Cost.** When commits stall for over 4.5 s, such a wait fails even if its client would have waited longer. A new wait on the same connection still covers the writes.

**An independent attempt.** A check ran 452 random pipelines with idle gaps and slow readers, which got no new error, and found [B46](bug-B46-short-first-piece.md).
