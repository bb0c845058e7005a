# A44. An old copy underneath a mount point was served if the shards lay beside `dir`

**Found by** an independent check of the operator's tools, on real processes. It is a hole in the fix of [A24](bug-A24-old-copy-under-a-mount-point.md).

**How it showed.** `dir` and `data_dir` were two directories on one disk, and an old copy of both lay underneath its mount point. The node started without the disk, served the old values, and confirmed writes that vanished when the disk came back. That breaks P16 and P18.

**Cause.** A node whose `data_dir` was outside `dir` did not wait, since its shards were taken to be on another disk.

**Fix.** It waits if `data_dir` resolves to anywhere under the missing mount point (`run` in `node/mod.rs`).

**Test.** `an_old_copy_underneath_a_mount_point_is_not_served_though_the_shards_are_beside_the_directory` in `crates/cli/tests/wrong_disks.rs`. It failed before the fix, and needs root.

**Cost.** That of A24, for this layout too.
