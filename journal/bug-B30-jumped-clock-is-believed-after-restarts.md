# B30. A clock that has jumped is believed if the other workers have restarted

**How it showed.** A tester of the fix for [B26](bug-B26-replaced-clock-comes-back.md) froze one of three nodes, moved its monotonic clock two days ahead, and restarted the other two nodes or their workers.
When the node was thawed, a token that was 20 s old got `BADTOKEN` at every gateway, for good, although every wall clock was right. That breaks P32.
The author of this fix found that the same happens if the clock that jumps is the leader's own.

**Cause.** [B22](bug-B22-jumping-clock-kills-tokens.md) and B26 both notice a jump by comparing two copies of one clock. Copies live only in memory, so after restarts there may be none to compare with.

**Fix.** The leader also compares the clock with its own wall clock, which outlives every restart. It does so at each turn, and before it takes a worker's clock. One that has run over 5 s ahead is replaced, so older tokens expire only if the gateways' wall clocks say so too.
The leader's wall clock may be the wrong one, so the replacement keeps the old clock's idea of the wall time, and moves the difference into `ahead_ms`. It is then level with the leader's wall clock, and is not replaced again. No message or format has changed.

**Test.** `a_clock_that_has_jumped_ages_no_token_even_if_no_worker_contradicts_it`, in `coordinator/leader/tests/retention.rs`, failed before the fix. It covers a worker's jump and the leader's. Both of the tester's scenes now pass on real processes.

**Cost.** A sound clock is replaced once when a leader's wall clock is set back by over 5 s, or when one that is so far behind takes over. Tokens from before that are then judged as after a stop: a gateway that is behind accepts them for too long, which runs nothing twice.
After a jump that is noticed in this way, the cluster's idea of the wall time stays ahead by that jump. So tokens from before it go by the gateways' wall clocks alone, as do those that cross the next stop of the whole cluster.

**Limits.** It takes a wrong wall clock as well to hide a jump: the leader's is ahead by as much, or that of an earlier leader was behind by as much. B22's and B26's comparisons still apply then.

**Not chosen.** Having a worker drop a copy that its own wall clock does not bear out, since a deposed leader on the same machine can tell it the same time again. Asking wall clocks about every token, since a gateway that is behind would then accept every expired one.
