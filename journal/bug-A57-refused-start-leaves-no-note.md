# A57. A start that was refused left no note of its disk

**Found by** an independent check of the fix for [A54](bug-A54-current-disk-loses-its-record.md), on real processes. That fix had caused it, and no release had it.

**How it showed.** A cluster's directory was moved to a disk of its own. The first start there was refused, as it is when a port is taken. The next start came before the disk was mounted.
It founded an empty cluster in the mount point, and called it `healthy`. That breaks P16.

**Cause.** A54's fix wrote the note only after the checks of a start, since the note's new id destroys the proof that a disk is out of date.

**Fix.** That proof matters only while there is a copy of a stand-in's tag, and then the disk has been noted before. In every other case the note is again written before the checks (`run` in `node/mod.rs`).

**Test.** `a_disk_is_noted_though_the_first_start_on_it_is_refused` in `crates/cli/tests/wrong_disks.rs` is the independent check's scene. It failed before the fix, and needs root.

**Cost.** None.
