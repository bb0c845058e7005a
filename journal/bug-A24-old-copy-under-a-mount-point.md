# A24. An old copy underneath a mount point is served when the disk is not mounted

**How it showed.** It was found by reading, during the fix of [A19a](bug-A19a-mount-point-vanishes.md). `dir` was copied to a new disk, which was mounted over it. At a later start the disk was missing.
The cluster ran from the files underneath, as from a snapshot, and deleted its note.

**Cause.** The note counted only if the directory was blank, so that one which had been refilled or moved could start.

**Fix.** The directory lists its own mount points, in `run/`. A copy that was made from the disk has that list, and so does a directory that stood in for the disk. The files that were covered do not, and the node waits.

**Test.** `an_old_copy_underneath_a_mount_point_is_not_served_but_a_directory_may_be_moved_there` in `crates/cli/tests/wrong_disks.rs`. It failed before the fix, and needs root.

**Cost.** With two copies too, a node whose disk has died waits for an operator if such a copy lies underneath.

**An independent attempt.** By reading, and by rerunning its tests. It considered a list that is damaged or left behind, and a directory that once stood in for its disk, which is served again, but only with two copies and as an old disk. It found nothing, but an independent check later showed that the last loses data ([A42](bug-A42-stand-in-is-served-again.md)).
