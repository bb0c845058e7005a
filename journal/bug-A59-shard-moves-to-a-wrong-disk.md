# A59. With one copy, a shard was moved to a disk that `status` asked to have replaced

**Found by** an independent check of the protocol's core, in a recorded load on real processes. 539d363 has it too.

**How it showed.** Node 2 of three came back with an empty or old disk. Its shards did not load, and `status` said `restore this disk`. A drain of node 1 then moved a sound shard to node 2, where writes were confirmed.
Once node 2 had its own disk again, that shard stayed out of service, and 10 of 37 confirmed writes could not be read. That breaks P1, P18, P20 and P63.

**Cause.** The choice of where to move a shard took no notice of shards that had not loaded.

**Fix.** With one copy, a node takes no shard while one of its own has failed to load or has yet to, and moves to it are called off (`may_have_wrong_disk` in `leader/placement/census.rs`).
Nothing is remembered, so it takes shards again as soon as its own have loaded. If every node that a drain could use has a shard that does not load, `status` says so and `drain` fails with that reason.
A shard that is only in memory, over a disk that takes no writes, may still be copied to such a node, since it has no other copy. Clusters with two copies are unaffected.

**Test.** `with_one_copy_no_shard_moves_to_a_node_until_its_own_have_loaded` in `leader/tests.rs`.

**Cost.** A node that has lost a shard for good takes no more shards in that cluster. Its sound shards still serve. To drain another node then needs a third, which can be added.

**What remains.** A shard that loads from the wrong disk still confirms writes there. That is [A60](bug-A60-idle-shard-serves-from-a-wrong-disk.md).
