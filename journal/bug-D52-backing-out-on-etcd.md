# D52. On etcd, backing out of an upgrade as the guide said stranded the data

**Found by** an independent check of the operator's tools, on real processes, in two runs of two.

**How it showed.** The guide said to put back a copy of each node's directory, and that etcd needs no backup. 253b789 then refused the newer store, and an empty one too.
The new release kept every shard that had been written since out of service. That breaks P63.

**Cause.** The store is in etcd, and the witnesses of 253b789 keep no record from which it could be written again.

**Fix.** The guide now says to stop etcd with the nodes, to copy each member's directory with theirs, and to put them all back together. It also says to keep the newer directories until the cluster is `healthy`.
No code has changed.

**What was run.** The steps were followed with 253b789 on three nodes and an etcd of three members, with one copy and with two. The old release came back `healthy` with the old values, took writes and restarted.
A token of the new release got `BADTOKEN`. A second upgrade then kept those writes, also through a crash of every node.

**Test.** `an_upgrade_is_backed_out_on_etcd_by_putting_its_members_back_with_the_nodes` in `crates/cli/tests/procedures.rs` follows the steps with one release in both roles.
It first follows the old steps, and requires that to leave shards out of service.

**Cost.** etcd stops during an upgrade, and whatever else it holds goes back with it. So a cluster that shares its etcd can back out only by restoring a backup.
