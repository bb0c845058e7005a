# A60. With one copy, a shard confirms writes on a disk that `status` asks to have replaced

**Fixed** by [naming each disk in the record](201-naming-each-disk.md). A disk that is old serves nothing until an operator accepts it. One that is only damaged still serves its sound shards, so the test now uses a copy that is really old. [An independent check](201-naming-each-disk.md#the-independent-check) says what is left of its first scene. The rest of this entry describes 496776a.

**Found by** an independent check of the protocol's core, on real processes, along with [A59](bug-A59-shard-moves-to-a-wrong-disk.md).

**How it shows.** A node comes back with an old copy of its disk. A shard that has had no write since that copy loads from it and confirms writes, while `status` says `restore this disk` of another.
If the node is then given its own disk, the first shard stays out of service: 11 of 48 confirmed writes could not be read. No wrong answer is given, and the writes are gone only if the wrong disk is discarded. That breaks P1, P18 and P20.

**Cause.** Each shard is judged by its own files. An old disk looks just like the right one with a damaged shard, whose sound shards are meant to serve.

**What was tried.** Keeping a loaded shard out of service until all of its node's shards have loaded was built, and the write was then refused. But one shard that is really lost then takes the node's sound shards with it, for good,
and not even a drain can save them. `a_drain_says_that_its_node_must_stay_while_the_only_other_has_a_shard_that_does_not_load` failed for that reason. It would need a new order, by which an operator says that the disk is the right one.
Moving the sound shards away before they serve might do, but a move needs a shard that serves, and there may be no other node.

**What to do.** [Drain the node before changing its disk](../docs/recovery.md#disks). `with_one_copy_a_drain_saves_what_was_written_to_a_wrong_disk` follows that advice.

**Test.** `with_one_copy_a_write_outlasts_the_return_of_a_nodes_own_disk` in `crates/cli/tests/procedures.rs` is expected to fail.
