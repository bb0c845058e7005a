# D136. Losing two of the first three machines stops a cluster of any size

The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it shows.** Losing two of the first three machines stops a large cluster for good, though a coordinator, most witnesses and every shard are left.

Promises: recovery.md: "With two copies, a cluster of `tidemark node` does without etcd after ten seconds", and contract.md: after any machines fail together, "a shard that still has one current copy serves again".

Trigger: nine machines as operations.md deploys them, so that the first three each run a coordinator and a member of etcd. Machine 0 is lost, and the cluster becomes healthy again. Then machine 1 is lost.

**Cause.** `Fallback::is_needed` (fallback.rs) wants most of the coordinators in the config to say that they know no leader, and dead ones say nothing. `accept no-etcd` is not offered either. The witnesses, which are all in reach, could say the same.

**Fix.** A worker that has had no leader for five seconds says so to every coordinator. Most of the nodes that a standby hears, and at least two, now count as most coordinators do (`coordinator/src/leaderless.rs`).
That only lets it try a claim, which still needs most witnesses.

**Test.** `D136_the_last_coordinator_never_does_without_etcd.py` in `tests/bugs/cases`. Also `nodes_agree_only_while_…`, and the story `the_last_coordinator_does_without_the_store_that_died_with_the_other_two`.

**Cost.** A standby that is cut off together with two nodes now tries such a claim. As the cut heals, it may take the lead once for nothing.
