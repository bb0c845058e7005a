# A49. A disk that was mounted only for a while was noted for good

**Found by** the independent check of the fix for [A45](bug-A45-late-mount-and-two-mounts.md), on real processes. That fix had caused it.

**How it showed.** An empty disk was mounted over a running node's `dir`, and removed again. The node went on underneath. At its next start it called that data an old copy, and asked for the disk. With the disk, confirmed writes were missing.

**Cause.** The note followed a mount, and not the unmount.

**Fix.** The note is also written when the node is back on the disks that it started with, unless it had started on a stand-in (`follow_mounts` in `node/mount_note.rs`).

**Test.** `a_disk_that_was_mounted_over_a_running_node_only_for_a_while_is_not_waited_for` in `crates/cli/tests/wrong_disks.rs`. It failed before the fix, and needs root.

**Cost.** It caused [A50](bug-A50-disk-is-forgotten-too-soon.md), which an independent check found.
