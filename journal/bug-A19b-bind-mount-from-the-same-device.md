# A19b. A missing bind mount from the same device lets a restart found an empty cluster

**How it showed.** `dir` was a bind mount of another directory on the same file system. If every node started before it was mounted, they founded a new cluster, as in
[A19a](bug-A19a-mount-point-vanishes.md). A `data_dir` that was bound so was written to underneath.

**Cause.** `Mount` found a mount point where the device number changed, and here it did not. So no note was written.

**Fix.** A path is also a mount point if `statx` gives it a mount of its own, and `/proc/self/mountinfo` shows a directory there other than the one underneath (`data_dir/mount.rs`).

**What would not do.** The mount ids alone. systemd's sandbox binds a directory onto itself. A node would wait for that outside the sandbox, and would take a bare mount point for the disk inside it.

**Tests.** In `crates/cli/tests/wrong_disks.rs`, `no_cluster_is_founded_in_the_mount_point_of_a_bind_mount_from_the_same_device` and `with_one_copy_a_node_waits_for_a_data_directory_that_is_bound_from_the_same_device`
failed before the fix. `nobody_waits_for_a_directory_that_was_only_bound_onto_itself_or_for_a_volume_that_is_new` guards the other side. They need root, and make the mounts by hand, without systemd or a container.

**Cost.** A bind mount that is dropped on purpose is waited for like a disk, until its note is deleted. Linux has given mount ids since 5.8, and before that only devices are compared.

**An independent attempt.** By reading, and by rerunning its tests. It considered self-binds, nested mounts and escaped paths. Nothing was found.
