# A55. A52 remains for disks that nothing proves to be old

**Fixed** by [naming each disk in the record](201-naming-each-disk.md). Disks that were replaced count as empty, however they came back, and no directory stands in by itself. The rest of this entry describes 496776a.

**Found by** an independent check of the fix for [A52](bug-A52-disks-come-back-together.md), on real processes. 539d363 does the same.

**How it shows.** With two copies, the directories underneath two or more nodes' mount points stand in for their disks, and confirm a write. Then those disks come back together.
The cluster is `healthy` and serves the old values, or shards stay out of service with `restore this disk` though the data lies underneath. That breaks P1, P17 and P18.

**Cause.** The witnesses allow for one old disk at a time. A disk gives up its record only on proof that it is old ([A54](bug-A54-current-disk-loses-its-record.md)), and these have none. The first four were shown:

- The directory underneath was not empty, and an operator deleted the note to start from it. That is so for every stand-in after a machine's first, unless the directory was emptied.
- The disks are mounted over nodes that are already running, while no coordinator leads. The copy of the tag is deleted at once, so a restart does not help.
- An earlier release made the stand-in.
- Only `data_dir` is on the disk.
- `dir` and `data_dir` are on two disks.
- The disk's last start was by a release before 539d363, or could not write the note.
- The stand-in stopped within a quarter of a second of joining, or the start with the disk finds no copy of its tag.

**What was tried.** We built a fix for the first case: a node that had waited for its disk tagged the directory underneath once the note was deleted. The independent check's scene then waited, as it should, and served no old value.
But that directory has an old record of its own, so having one does not show that it has caught up. In another scene all three nodes started without their disks, the notes were deleted by mistake, and the disks were then mounted again.
Without the change the cluster came back with every write. With it, all three current disks lost their records, and the warning sent the operator to the old directories. That is A54 again, so it was not kept.

Nothing was built for the others. A disk that is mounted late is already in use by workers, so the supervisor cannot delete its record safely. A stand-in of an earlier release left no tag.
A `data_dir` on a disk of its own holds no id of its last start. A full fix would have the witnesses themselves record which directory each node last used.

**Test.** `disks_that_come_back_together_do_not_hide_what_their_second_stand_ins_committed` in `crates/cli/tests/wrong_disks.rs` is expected to fail. It needs root.

**What to do.** Bring disks back one at a time, while the other nodes run, and wait for `healthy` in between. Or keep a node from starting without its disks, as systemd's `RequiresMountsFor` does.
