# D41. `rewind` took one empty directory for every node's disk, and refused

**Found by** an independent check of the fixes for A30 and A31, on real processes.

**How it showed.** Two machines with one copy both had `listen = "0.0.0.0"` and the same `data_dir`. Node 0's disk was replaced by an empty one, and the guide's `rewind` was run there.
It said that the logs no longer reached back, and told the operator to restore a backup. Node 1's logs were intact, but the cluster stayed down. That happened in three runs of three.

**Cause.** A node that listens on every address may be on any machine, so only a directory's label told whose disk it was. An empty directory has no label. So it was taken for every node's, and no shard seemed to have a copy elsewhere.
The author of the fix found the same refusal with different paths, if the machine also had an empty directory at the other node's path.

**Fix.** A directory that holds shards is a node's if no other node could own it. Any other is a node's only if that node alone, of those that could own it, has its address on this machine.
Failing that, its shards count as unchecked, and the coordinator has their nodes read them before it uses the store (`admin/rewind.rs`).

**Test.** `a_rewind_does_not_take_one_empty_disk_for_that_of_every_node_with_the_same_path` in `crates/cli/tests/procedures.rs`. It failed before the fix.
The independent check's case now rewinds, and node 1's shards serve. So do two forms of it in which node 1's address is of another machine, with the same path and with different ones. Both were refused before.

**Cost.** Where the addresses do not tell, as behind a router, the command cannot say which shards have lost their only disk. `status` says so after the start.

**What would not do.** Giving the directory to the first node with that path would check the wrong node's shards on every other machine.

**An independent attempt.** A check made 19 more rewinds, with other addresses, numbers of copies, and empty or old disks. Each served exactly the keys that it should, or was rightly refused at the start.
