# B41. Once the cluster's clock has started again, one machine's wall clock decides at its gateway

**Open.**

**Found by** the author of the fix for [E53](bug-E53-short-jump-under-a-shorter-ttl.md), on real processes of acc411f. The entries of [B17](bug-B17-slow-clock-kills-tokens.md) and [B22](bug-B22-jumping-clock-kills-tokens.md) had admitted parts of it as costs.

**How it shows.** Three nodes were all killed and started again, one with its wall clock an hour behind. A token that was over 25 s old, with a TTL of 10 s, got `BADTOKEN` at two gateways and ran a debit at that one. That breaks P33.

In another run, both clocks of one node jumped two days ahead, so the leader replaced the cluster's clock. A live token was served at two gateways and got `BADTOKEN` at that one. That breaks P32. Nothing was lost or run twice.

**Cause.** A token of an earlier clock is expired only if both the gateway's wall clock and the latest among the workers' say so (`is_expired` in `crates/wire/src/token.rs`).
A gateway that is behind thus has a veto. A machine that is ahead supplies both readings.

**The attempt.** To go by the latest wall clock alone, or by the leader's, would let one machine that is ahead end every token. So each worker reported its wall clock in a new message, and such a token went by the nodes' middle one.
If only two were heard and they disagreed on a token, its command waited.

On real processes that mended both runs, and eight more with one of three clocks an hour wrong, the leader's included. It passed the two scenes that undid the first fix of [B30](bug-B30-jumped-clock-is-believed-after-restarts.md), and 1,000 seeds of the simulator in each mode.

**Why it is open.** With it, two of the simulator's tests failed that pass without it: `shards_leave_a_node_that_no_other_can_call_with_no_rollback`, where a shard still lacked a copy after 10 s,
and `a_slow_disk_with_no_node_to_spare_fills_neither_itself_nor_the_sound_ones`, where a disk held 2% too much. The new message may only have changed their schedules, but that was not shown, so the fix has not been kept yet.
It is the commit e000844, which is in the history and not in the tree. Carrying the reading in an existing message is the next thing to try.

**Test.** `one_slow_wall_clock_does_not_keep_a_token_alive_after_a_stop` in `crates/wire/tests/encodings.rs` is expected to fail. It shows the first run.

**What to do.** Put a machine's wall clock right before it starts, and take a gateway whose clock is wrong out of use.
