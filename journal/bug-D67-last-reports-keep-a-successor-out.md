# D67. A stopped worker's last reports could keep its successor out for ever

**Found by** the independent check of the fix for [E54](bug-E54-stop-while-etcd-is-down.md), on real processes. That fix had caused it.

**How it showed.** Two of three nodes were stopped while etcd hung and the third could not reach them. With `evict_stalled_ms = 0`, nothing committed a minute after all were back, in five runs of five. That breaks P20.

**Cause.** By reading, a stopped worker's last version depended on one of the live node's, which needed a copy on a stopped node. That node's new worker takes no blocks until its predecessor's shards are released, and they waited for that version.

**Fix.** Once a successor has waited for 5 s, the leader gives up those versions, and rolls back as it did before E54's fix (`leader/stops.rs`).

**Test.** `a_stopped_owners_last_version_that_cannot_commit_does_not_keep_its_successor_out_for_ever` in `leader/tests.rs`, which fails without the fix. The independent check's case was `healthy` after 5.1 s in two runs of two.

**Cost.** A node that returns while the leader's store still hangs for over 5 s costs a rollback. No check has attacked this fix.
