# A45. A42 remained if the disk was mounted while the node ran, or if there were two disks

**Found by** the independent check of the fixes for [A42](bug-A42-stand-in-is-served-again.md) and [A44](bug-A44-shards-beside-the-directory.md), on real processes. 253b789 refused both scenes, since it refused every missing store.

**How it showed.** As in A42, old stand-ins were served as `healthy`, and confirmed writes vanished. In one scene each disk had come back by being mounted over its stand-in, with no restart. In the other, `dir` and `data_dir` were two mounts.

**Cause.** Only a start wrote the note, though a running node goes on with a disk that is mounted over its directory. And the note did not say which disk held the shards.

**Fix.** A thread of the supervisor writes the note again when a disk is mounted over `dir` or `data_dir` (`follow_mounts` in `node/mount_note.rs`). The note also names the shards' disk, and a node with an old copy waits if both disks are missing.

**Tests.** `a_directory_that_stood_in_for_a_disk_is_not_served_once_that_disk_was_mounted_over_it` and `old_copies_underneath_two_mount_points_are_not_served`, in `crates/cli/tests/wrong_disks.rs`. Both failed before the fix, and need root.

**Cost.** The supervisor looks at its two directories four times a second.

**An independent attempt.** A check ran 54 sequences of starts with two mounts, and none lost a write unseen. It found [A49](bug-A49-brief-mount-is-noted-for-good.md).
