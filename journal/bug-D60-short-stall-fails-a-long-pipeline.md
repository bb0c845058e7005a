# D60. A stall shorter than the timeout failed the rest of a long pipeline

**Found by** the independent check of the fix for [B42](bug-B42-slow-pipeline-is-sent-again.md), on real processes. That fix caused it.

**How it showed.** A stock client sent 200,000 `RPUSH`es to the session port, and the coordinator was paused for 2 s. About half got `INDOUBT`, and the session halted. acc411f answered them all.

**Cause.** A command's time ran from when it was read. One that was read early was overdue at its turn, and had only a quarter of the timeout.

**Fix.** While a connection is read early and has not stalled, all but the first 64 KiB of its input counts as arriving anew at each turn (`gateway/deadlines.rs`). So a command's time starts when it would have been read before B42's fix.
That stops if the next command is overdue, since the client may then have given up on them all.

**Test.** `a_stall_shorter_than_the_timeout_fails_nothing_that_was_read_early` in `crates/server/tests/gateway/intake.rs`. Before the fix, 997 of its 3,000 commands succeeded.
The independent check's script then passed in 7 runs of 8, and acc411f in 5 of 5. The failure came at a load average of over 300, and its cause was not shown. The pipeline stood still before the pause, so it had probably stalled already.

**Cost.** A connection that is read early has a turn at least every 100 ms. As at acc411f, what is read during a stall of a second or more has its time run from then, so a second stall can fail it.
