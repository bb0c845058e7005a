# A42. A directory that once stood in for its disk was served again

**Found by** an independent check of the operator's tools, on real processes. It is a hole in the fix of [A24](bug-A24-old-copy-under-a-mount-point.md), whose entry had called it harmless.

**How it showed.** Three nodes had two copies and no etcd. At different times two of them started once without their disks, were refilled, and then got their disks back.
Later every machine restarted before its disk was mounted. The cluster was `healthy`, served the old values, and confirmed writes that vanished when the disks came back. That breaks P16 and P18.

**Cause.** A directory that stands in for a disk gets a list of the mount points, which lets it start again. That list matched the note for ever, however long the node had run on the real disk since.
One old disk is harmless, but late mounts have a common cause.

**Fix.** Each start on the disk draws an id, and writes it in both the note and the list (`node/mount_note.rs`). A stand-in has the id of the start before it, so it stops matching once the disk has been used again.
The node then waits, as it does for any old copy underneath.

**Test.** `a_directory_that_stood_in_for_a_disk_is_not_served_once_that_disk_has_been_back` in `crates/cli/tests/wrong_disks.rs`. It failed before the fix, and needs root.

**Cost.** With two copies, a node that misses its disk a second time waits for the disk, or for an operator to empty the directory or delete the note. The note and the list each have one more line. Earlier ones are still read.

**Not chosen.** Emptying such a stand-in would need no operator, but it may hold the last copy of something.

**An independent attempt.** A check found two more ways in, which are [A45](bug-A45-late-mount-and-two-mounts.md).
