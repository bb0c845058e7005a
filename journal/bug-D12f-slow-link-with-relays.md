# D12f. With relays, a machine whose link is too slow for a lease keeps its shards

**Open.** This is what is left of [D12b](bug-D12b-slow-link.md), in a cluster of more than `relay_above` workers.

**Cause.** An echo through a relay does not show whether the worker's link is slow or the relay's, or whether the leader is overloaded. So such workers ask for none.

**Left to try.** Time a scout's echoes, which go straight to the leader. It was not tried, since a wrong verdict costs a rollback with no fault, and there was no time to check it on a large cluster.

**Test.** The story `a_machine_too_slow_for_a_lease_loses_its_shards_in_a_cluster_with_relays`, which is expected to fail.
