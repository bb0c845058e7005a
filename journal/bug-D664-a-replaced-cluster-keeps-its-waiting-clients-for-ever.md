# D664. A replaced cluster keeps its blocked clients and subscribers for ever

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** After a switchover, a blocked consumer and a subscriber of the old cluster got no reply, error or close.

**Cause.** Gateways took a closing for good for one more outage.

**Fix.** They end their connections as in a clean stop. A later one gets an error that says why at its first command that needs a shard, and is closed.

**Cost.** None.

**Test.** `a_promotion_closes_the_old_cluster_and_a_standby_that_lags_closes_nothing` in `crates/cli/tests/switchover.rs`.
