# E500. A run of short pauses gives `CLUSTERDOWN` too soon

**Open.** The refused command does not run, so nothing is lost or wrong.

**How it shows.** [The check of the promises](990-the-promises-checked-under-faults.md) had one read get `CLUSTERDOWN` from a worker that had committed a write 1.3 s earlier, amid short cuts and pauses. The contract allows that only after five leases in which the node has not heard from the cluster.

**Cause.** After a pause, a confirmation may itself have waited, so the gateway asks for another and dates its view from the asking. If it is paused again before the answer, that view is already a lease old.
So the gap never ends, and `Gaps::review` counts four leases from its start. The test shows this; that it was the cause in that run is inferred.

**The likely fix** is to count those leases from the last confirmation. Connections must stay suspect for the whole gap, as they are now.

**Test.** `a_gateway_that_hears_its_cluster_between_short_pauses_sends_nobody_away` in `crates/gateway/tests/gateway/gaps.rs`.

**What to do.** Send the command again. Cluster clients do so by themselves.
