# B33. On the session port the extra quarters of the timeout added up past 5 s, so a stock client wrote twice

**Who found it.** The independent check of the fix for [B28](bug-B28-silence-past-the-timeout.md), whose entry had admitted it from reading.

**How it showed.** Default redis-py sent three `INCR`s for three nodes as one pipeline. The coordinator was paused, and the workers came back from a pause after 2.9 s, 3.6 s and 5.6 s.
No byte came for 5 s, so redis-py sent it all again, and two of them ran twice.

**Cause.** The first reply got a quarter of the timeout for its commit, later commands could run for a quarter more, and the wait for the commit then got a third.

**Fix.** Later commands and the wait for the commit share one quarter (`Entry::latest` in `gateway/withheld.rs`).

**Test.** `a_late_reply_that_has_waited_for_later_commands_gets_no_more_time_for_its_commit` in `crates/server/tests/gateway/silence.rs`. The reply came after 5.1 s before the fix, and now comes after 4.4 s.
The independent check's script got its replies after 4.41 s in two runs, and nothing ran twice.

**Cost.** A reply that is still not committed by then gets `INDOUBT` at once, where it had up to a quarter of the timeout more.

**What is left, by reading.** A reply that is too long for the gateway's room still gets a quarter to wait for room and another for its second request. Those can add to the quarters here, if each ends at its last moment. The fix for [B36](bug-B36-sweep-at-the-front.md) ended that.

**An independent attempt.** A check reran the first case, 600 staged pipelines and 90 s of mixed load. No counter was wrong, but 15 pipelines were silent for over 5 s. The longest had `DBSIZE`, which is [B35](bug-B35-sweep-holds-earlier-replies.md).
