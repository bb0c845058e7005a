# A46. One start through a link deleted the usual note

**Found by** the independent check of the fix for [A43](bug-A43-another-spelling-misses-the-note.md), on real processes. That fix had caused it.

**How it showed.** A cluster was once started through a symbolic link. At the next boot its disk was late, and the link was on that disk or had been removed. The usual command then founded an empty cluster.

**Cause.** A start removed the notes of all other spellings, and the one that it left could not be matched without the link.

**Fix.** Other spellings' notes are brought up to date and kept, and each note also has the resolved path. The warning names every note that an operator must delete.

**Test.** `up_waits_for_its_disk_however_the_directory_is_spelled` in `crates/cli/tests/wrong_disks.rs` has a link on the disk too. That part failed before the fix.

**Cost.** A directory has a note for each way in which it has been spelled.

**An independent attempt.** In 22 starts under mixed spellings, each waited for the disk.
