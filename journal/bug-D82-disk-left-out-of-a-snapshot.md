# D82. A disk that was left out of a snapshot is never refilled

**Open.** An independent check of [journal 202](202-waiting-instead-of-guessing.md) found it on real processes. 496776a has it too.

**How it shows.** A snapshot is taken while node 2 is down. All three nodes then run and restart a few times. Nodes 0 and 1 go back to the snapshot, as when an upgrade is backed out on only those two, and node 2 later joins on its own disk.
Its copies refuse their owners, with `the owner of epoch 8 has been replaced by that of epoch 13`, and the cluster was not `healthy` 25 s later. With two copies every shard serves from the other two nodes. With one, node 2's stay out of service.
Every answer was right, but `status` gives no remedy.

**Cause.** The history that was given up had reached higher epochs, and a copy's files fence off any lower one. The disk is recorded as the node's, and its logs are kept.

**Why it is still open.** The fence is what stops a deposed owner, so it cannot simply be lowered. The leader would have to raise a shard's epoch past the one on the disk, and discard that copy, since its epochs and offsets may repeat ones of the history that went on. That was not built.

**What to do.** Put every node back, as the manual says. With two copies, emptying that node's disk made the cluster `healthy` in two seconds.

**Test.** `a_disk_that_was_left_out_when_the_others_went_back_to_a_snapshot_is_refilled` in `crates/cli/tests/wrong_disks.rs` is expected to fail.
