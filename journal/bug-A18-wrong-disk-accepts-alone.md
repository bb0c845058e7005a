# A18. One of two nodes accepts changes alone on the wrong disk

**How it showed.** The promise check found it in the fix for [A2](bug-A2-one-lost-disk.md), before that had shipped. With two nodes and one copy, node 0 started on an old disk. Its store was repaired from node 1's witness,
its shards said "restore this disk", and node 1's shards served. Node 1 then lost power, and the operator put node 0's own disk back. Writes that the durable port had answered were gone, a world-line was used twice, and `status` said healthy.
253b789 had refused the old store.

**The cause.** With one copy, either of two witnesses may accept a change alone. That assumes that no disk is taken away, but `status` was asking for just that.

**The fix.** A node accepts alone, or becomes the only witness, only once every shard that it owns has loaded from its disk since it last joined. Until then both must accept, so node 1 has all that was announced.

**What was passed over.** Refusing the repair, as 253b789 did, would keep the sound nodes' shards out too. Always asking both would stop a cluster of two whenever one is down.

**The test** is `one_of_two_nodes_accepts_nothing_alone_while_its_shards_do_not_load`, in `sim/tests/old_store.rs`. It also plants the old rule, and requires that to fail.

**The cost.** With one copy, if one of two nodes is lost while the other is still loading after a restart, nothing commits until that has loaded every shard. If one cannot load, that lasts until the lost node is back.

**An independent attempt to break it** found [E22](bug-E22-stop-beside-a-node-that-may-not-accept-alone.md), with a simulator story. By reading, a node stays proven if it joins again before its old link is seen to close,
but the leader and its store have then outlived it, so no loss was found there.

**Since then,** the fix of [A28](bug-A28-old-disk-of-an-only-witness.md) holds back the repair if the store and the disk are old together. The story deletes the store, to reach the same state.
