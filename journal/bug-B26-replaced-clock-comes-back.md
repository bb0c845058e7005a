# B26. A worker that jumped and was cut off brings a replaced clock back

**How it showed.** The attempt to break [B22](bug-B22-jumping-clock-kills-tokens.md)'s fix left this case, by reading, and a review of the journal ran it. A worker was cut off, and its monotonic clock jumped two days.
Meanwhile the leader replaced the cluster's clock, for another machine's smaller jump. When the worker came back, every token that the old clock had dated was refused, at every gateway.

**Cause.** Of two different clocks, the leader takes the one that has run for longer. Nobody had a copy of the old clock any more, so nobody contradicted the one that had jumped.

**Fix.** A worker keeps its copies of the last 16 clocks that it has left. If it is told one of those, and its copy is over 5 s apart, it answers with that copy and does not follow. The leader then replaces the clock, as for B22.
That also works under a new leader, and no message has changed.

**Test.** `a_worker_that_jumped_and_was_cut_off_does_not_bring_a_replaced_clock_back`, in `worker/subscribers.rs`, failed before the fix. No real processes were run.

**Cost.** None to speak of. A worker that has restarted since has no such copy, and follows the old clock until another has answered.

**An independent attempt.** A check froze a real node and moved its monotonic clock two days ahead, also under a new leader, and made seven random rounds of jumps on five nodes. No token was refused.
If the other workers had restarted, one was, which is the open bug [B30](bug-B30-jumped-clock-is-believed-after-restarts.md).
