# A54. A52's fix deleted the record of a disk that was up to date

**Found by** an independent check of the fixes for [A52](bug-A52-disks-come-back-together.md) and [A53](bug-A53-note-cannot-be-written.md), on real processes. No release had it.

**How it showed.** Two of three nodes had once had stand-ins. Their disks were back, and had committed since. At a later restart both said `is out of date`, and deleted their records. The coordinator waited for good, which breaks P20.
If all three had had stand-ins, the guide's remedy then served old values, which breaks P1 and P18. A copy of the tag had been left behind, in one of three ways:

- an upgrade was backed out, and the earlier release knows nothing of tags;
- the start that brought the disk back had another `XDG_STATE_HOME`;
- that start reached the config through a symbolic link, and `dir` was relative.

Through such a link, a stand-in that was still current also found no copy, counted as replaced, and waited for an operator.

**Cause.** Any copy was taken as proof that a disk without the tag is old. And copies were looked for only under this start's spelling of `dir`.

**Fix.** A disk gives up its record only if all of these hold (`check_disk` in `node/stand_in.rs`). Otherwise only the copies are deleted.

- Its list has the id of the start that the tag names. 539d363 draws a new id at each start too, and acc411f writes a list with none.
- That list was written on the disks that are mounted now, and `data_dir` is on the same disk as the list.
- It has no mark of 253b789 that came after its record. That release leaves the list alone.

The new id is drawn only after this check, so a start that is refused does not destroy the proof. A tag also names its directory, and copies are found by that, wherever notes are looked for.

**Tests.** In `crates/cli/tests/wrong_disks.rs`, and they need root. `a_disk_that_has_run_since_its_stand_in_keeps_its_record_though_a_copy_of_the_tag_is_left` and
`a_stand_in_and_its_disk_are_known_however_the_config_is_reached` failed before the fix. `a_disk_on_which_253b789_has_run_since_its_stand_in_keeps_its_record` fails without the check of marks.
The independent check's four scenes now pass, with back-outs to 253b789, acc411f and 539d363.

**Cost.** An old disk with no such proof keeps its record, as it did before A52's fix.

**An independent attempt.** A check found that drawing the id late had caused [A57](bug-A57-refused-start-leaves-no-note.md).
