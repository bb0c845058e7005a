# B41. Once the cluster's clock has started again, one machine's wall clock decides at its gateway

**Open.**

**Found by** the author of the fix for [E53](bug-E53-short-jump-under-a-shorter-ttl.md), on real processes of acc411f. The entries of [B17](bug-B17-slow-clock-kills-tokens.md) and [B22](bug-B22-jumping-clock-kills-tokens.md) had admitted parts of it as costs.

**How it shows.** Three nodes were all killed and started again, one with its wall clock an hour behind. A token that was over 25 s old, with a TTL of 10 s, got `BADTOKEN` at two gateways and ran a debit at that one. That breaks P33.

In another run, both clocks of one node jumped two days ahead, so the leader replaced the cluster's clock. A live token was served at two gateways and got `BADTOKEN` at that one. That breaks P32. Nothing was lost or run twice.

**Cause.** A token of an earlier clock is expired only if both the gateway's wall clock and the latest among the workers' say so (`is_expired` in `crates/wire/src/token.rs`).
A gateway that is behind thus has a veto. A machine that is ahead supplies both readings.

**Why it is open.** No fix was run. Two were weighed by reading. To go by the latest wall clock alone, or by the leader's, would let one machine that is ahead end every token at every gateway.
To go by the middle one of the nodes' wall clocks would mend both runs with three nodes or more. The leader would have to collect them all, and the cluster's time would have to be able to fall.

**Test.** `one_slow_wall_clock_does_not_keep_a_token_alive_after_a_stop` in `crates/wire/tests/encodings.rs` is expected to fail. It shows the first run.

**What to do.** Put a machine's wall clock right before it starts, and take a gateway whose clock is wrong out of use.
