# A19b. A missing bind mount from the same device lets a restart found an empty cluster

**Open.** It is what the fix of [A3](bug-A3-empty-cluster-founded.md) left.

**How it shows.** `dir` is a bind mount of another directory on the same file system. If every node starts before it is mounted, they found a new cluster, as in
[A19a](bug-A19a-mount-point-vanishes.md).

**Cause.** `Mount` finds a mount point where the device number changes, and here it does not. So no note is written.

**What would fix it.** Compare the mount ids that `statx` gives. A container's volumes and systemd's sandbox are such mounts too, and a node must not wait for one
that was dropped on purpose. That needs trying on those, and was not built.

**Test.** `no_cluster_is_founded_in_the_mount_point_of_a_bind_mount_from_the_same_device` in `crates/cli/tests/wrong_disks.rs` is expected to fail. It needs root.
