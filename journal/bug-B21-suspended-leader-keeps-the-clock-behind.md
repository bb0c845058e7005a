# B21. A leader that was suspended keeps the cluster's clock behind for good

**How it showed.** It came with the fix for [B17](bug-B17-slow-clock-kills-tokens.md), and a review found it. The leader's machine was stopped for 13 s with its monotonic clock, as a suspended virtual machine is.
`--session-ttl` was 10 s. From then on every new token from its gateway got `BADTOKEN` at the other, although both wall clocks were right. A shorter stop took that much off each token's life.

**Cause.** Workers set their copies of the clock back by only 10 ms each time that they are told it, and a leader took only another clock from them, never a later reading of its own.
A new leader that took the clock from a worker which had been suspended fell behind in the same way.

**Fix.** A worker whose copy is over 200 ms ahead of what it is told answers with its own. The leader takes that if it too finds it so far ahead, and tells everyone.

**Tests.** `a_leader_whose_clock_has_stood_still_is_told_the_time` in `worker/subscribers.rs`, and `a_leader_that_was_suspended_takes_the_clusters_time_from_a_worker_that_was_not` in the leader. Both failed before the fix.

**Cost.** The cluster's clock runs with the fastest worker's. So a monotonic clock that jumped forward aged every token by that much.

**An independent attempt to break it.** On real processes, it moved the monotonic clock of the leader's machine, and then another's, two days ahead. Every token died, which is [B22](bug-B22-jumping-clock-kills-tokens.md). Once that was fixed, `RETRY` of writes from before the jump ran none twice,
and the suspended leader's case still held. By reading, a restarted worker has no clock to offer, and neither cuts nor receipts go by the cluster's clock. A token that outlives them is refused, and gets no wrong answer.
