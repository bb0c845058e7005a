# D665. `/ready` is 200 on closed clusters

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** `/ready` was 200 on a standby, and on a cluster that one had replaced.

**Cause.** Readiness ignored a closing.

**Fix.** The status says whether the cluster is closed, and `/ready` then fails.

**Cost.** None.

**Test.** `a_promotion_closes_the_old_cluster_and_a_standby_that_lags_closes_nothing` in `crates/cli/tests/switchover.rs`.
