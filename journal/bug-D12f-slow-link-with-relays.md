# D12f. With relays, a machine whose link is too slow for a lease keeps its shards

**How it showed.** This is what was left of [D12b](bug-D12b-slow-link.md), in a cluster of more than `relay_above` workers.

**Cause.** An echo through a relay does not show whether the worker's link is slow or the relay's, or whether the leader is overloaded. So such workers asked for none.

**Fix.** They ask too, by the link that they have (`uplink/lag.rs`). A relay drops a connection to the leader that takes over a third of a lease. So an echo that takes over two thirds
was held up between the worker and the relay. The worker says that its link is slow, and tries two more relays. Only if those are slow too may the leader give up on it.
Workers with slow links are then given up on together. No worker opens a direct link for this, so a crowd does not fall on a slow leader.

**Tests.** The story `a_machine_too_slow_for_a_lease_loses_its_shards_in_a_cluster_with_relays` now slows relays' and leaders' machines too. Four more stories with relays in `sim/tests/bad_links.rs`
slow the paths to some relays, the store, every link, and two machines at once.

**Cost.** A field in each pulse, and an echo with each beat while grants are late. The failover takes 12 to 30 s, against 6 to 11 s with no relays. Machines that are found slow at different times cost a rollback each.

**What failed.** At first a worker said nothing until it had tried every relay. With slow links between two halves of seven nodes, the leader then gave up on them one by one, in four rollbacks, where it should have given way.
In a sweep of that fault it now takes one rollback in four runs of six, and three at worst.

**An independent attempt.** By running, in the simulator: 40 runs with one machine's links slowed by 150 to 700 ms, one way or both, with and without relays. None cost over one rollback or one takeover, and every shard committed afterwards.
In 40 more, the leader, every coordinator or the relays were starved for a minute, in pauses of up to 700 ms. None cost a rollback, or over two takeovers. Those had five or seven nodes, so a real crowd was not tried.
The story is as strict as the expected failure, which never checked for rollbacks.
