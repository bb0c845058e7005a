# A19a. A mount point that goes with its disk lets a restart found an empty cluster

**Open.** It is what the fix of [A3](bug-A3-empty-cluster-founded.md) left.

**How it shows.** ZFS and udisks remove a mount point when they unmount its disk. If every node starts before the disk that holds its whole `dir` is back, they found
a new cluster. It gives nil for committed keys, and its own writes vanish under the disk when that is mounted.

**Cause.** The note of A3 counts only while its mount point exists. Deleting that is how an operator starts afresh, and a node cannot tell the two apart.

**What would fix it.** Found a cluster only on a command, or let only deleting the note void it. Either changes how clusters are started or wiped today. Neither was built.

**Test.** `no_cluster_is_founded_when_the_mount_point_has_gone_with_its_disk` in `crates/cli/tests/wrong_disks.rs` is expected to fail. It needs root.
