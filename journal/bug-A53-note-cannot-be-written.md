# A53. A42 remained if the note could not be written again

**Found by** an independent check of the fix for [A42](bug-A42-stand-in-is-served-again.md), by reading, and then shown on real processes.

**How it showed.** As in A42, old stand-ins were served as `healthy`. The file system with the config, the state directory and `/var/tmp` had been full, or read-only, when each disk came back. That breaks P16 and P18.

**Cause.** Only a new id in the note put a stand-in out of use. A node that could not write the note warned, and went on.

**Fix.** A stand-in that has been tagged ([A52](bug-A52-disks-come-back-together.md)) counts only while the copy of its tag is there (`is_retired` in `node/stand_in.rs`). The disk's return deletes that copy, which takes no room.
If it cannot be deleted, the node does not start, or stops if the disk was mounted while it ran. The error names the file.

**Test.** `a_directory_that_stood_in_for_a_disk_is_not_served_though_the_note_could_not_be_written_again` in `crates/cli/tests/wrong_disks.rs`. It failed before the fix, and needs root.

**Cost.** A node whose disk comes back after a stand-in stays down while the copy's file system is read-only. A stand-in that could save no copy of its tag waits for an operator at its next start.

**What it does not cover.** A directory underneath that has no tag still rests on the note alone. That is one from an earlier release, or one that an operator copied from the disk and never started.
