# A19a. A mount point that goes with its disk lets a restart found an empty cluster

**How it showed.** ZFS and udisks remove a mount point when they unmount its disk. If every node started before the disk that holds its whole `dir` was back, they founded
a new cluster. It gave nil for committed keys, and its own writes vanished under the disk when that was mounted.

**Cause.** The note of [A3](bug-A3-empty-cluster-founded.md) counted only while its mount point existed, since deleting that was how an operator started afresh.

**Fix.** The note also describes the cluster: its shards, its copies, and each node's address. It counts with no mount point too, unless the config names something that the note lacks. A node that was added
and has run has a note of its own, and a cluster is founded only with every node, so growing does not void them all. `up` compares the `--shards` and `--copies` that it is given. Such a note is no longer tidied away by another
supervisor, and nor is one that could not be written again.

**Tests.** `no_cluster_is_founded_when_the_mount_point_has_gone_with_its_disk` and `up_waits_for_the_disk_that_holds_its_directory` in `crates/cli/tests/wrong_disks.rs` failed before the fix. They need root.
Others there show that a different cluster is still founded, and that a node with two copies is still refilled with no operator.

**Cost.** To found the same cluster again where a mount point was deleted, an operator deletes the note, which the warning names. A note of a few hundred bytes stays behind for each disk that never comes back.
A note from an earlier release has no description, and counts as it did until the node has started once.

**An independent attempt.** By reading, and by rerunning its tests. It considered a mount point that is deleted, a config that changes, and a disk that comes back old, empty or damaged while it is mounted, which is never waited for. Nothing was found.
