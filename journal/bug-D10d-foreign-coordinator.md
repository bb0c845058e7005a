# D10d. Another cluster's coordinator made every worker exit

**How it showed.** A second cluster with the same peer secret took a lost machine's address. The first one's workers dialled it, were refused, and exited.

**Cause.** A worker obeyed any coordinator's refusal.

**Fix.** A refusal for being of another cluster has its own message. It ends a worker only if there is no other coordinator to ask, or if the worker has
no view and no leader has spoken within two seconds. A standby now also turns away a worker whose view is another cluster's.

**Test.** `another_clusters_coordinator_ends_only_a_worker_that_no_other_has_taken` in `worker/uplink/tests.rs`.

**Cost.** With several coordinators, a node that has another cluster's disk exits two seconds later. A lifeline does not name its cluster, so clusters
that share a secret can still take each other's signs of life for their own. That can put a failover off for 15 leases.

**An independent attempt.** A review found no loss of data. A worker that starts beside such a coordinator exits if its own cluster has no leader for two seconds, and is started again.
