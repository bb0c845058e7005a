# D146. One slow machine that leads etcd stops every shard

The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it shows.** One machine with a slow link stops every shard for as long as it is slow, if its member of etcd happens to lead etcd.

Promise: contract.md, "A sick machine loses its shards": with two copies, a machine that answers slowly is named by `status`, and its shards go to the others within about ten seconds. Also a cluster with two copies can do without etcd.

Trigger: five machines as operations.md deploys them, with a member of etcd on each of the first three. Every packet to or from the one whose member leads etcd is held for 250 ms.

**Cause.** Etcd keeps that leader, since its heartbeats still arrive, so every write takes half a second or more. A lease is granted only after a swap that began after it was asked for (leader/publisher.rs, `ask_for_lease`), so every grant is too late. But the swaps succeed, and `Fallback::is_needed` (fallback.rs) asks for a store that has failed. If the cluster does fall back, it returns to etcd at the first write that succeeds, however slowly (`handle_probe`).

**Fix.** A lease now goes ahead of a swap that has taken a sixth of a lease, since the witnesses' round alone makes it safe. A leader whose every write has been slow for four seconds copies the store into its memory and leads on, and goes back only after a quick write.
A standby whose own read was slow gives the leader longer. [The decision](460-health-by-work-done.md) has the thresholds.

**Test.** `D146_one_slow_machine_that_leads_etcd_stops_every_shard.py` in `tests/bugs/cases`. The stories `the_leader_does_without_a_store_that_is_slow_until_it_is_quick_again` and `leases_do_not_wait_for_a_store_that_hangs`.

**Cost.** If the first slow write outlasts the client's five seconds, the leader still steps down, and commits stop for ten seconds as with a dead etcd. That is what the case's 250 ms does.
With one copy the cluster keeps to the slow store, so it serves and commits slowly.
