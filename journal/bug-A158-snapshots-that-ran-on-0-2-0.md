# A158. A disk of 0.2.0 is overwritten if the snapshots made more changes before the upgrade

An independent check of [A151](bug-A151-upgrade-overwrites-the-newest-disk.md)'s fix found it on 78e3718b. It is what that fix left, and no regression.

- **Promise:** recovery.md, Two histories: the cluster "stops as soon as a node or the store shows a commit that it lacks" (P18, P90). The changelog adds "even if 0.2.0 wrote it last", and the contract excepts only a disk that is one commit ahead.
- **Trigger:** four of five machines go back to snapshots of the running cluster, and 0.2.0 serves on them for a few seconds. The cluster is upgraded with a full stop while node 4 is still off, though the guide asks for `healthy` first.
  Node 4 then joins on its own disk, with thirty commits that the others lack.
- **How it shows:** `status` says `healthy`, and the confirmed writes read as their old values. Nobody is asked.
- **Cause:** `Inherited::sure_part_of` (crates/coordinator/src/disputes.rs:85) compares the disk's count of changes with that of the upgraded record. Counts of two histories say nothing of each other.
  Once the snapshots have made as many changes, only the disk's era counts, and snapshots of a running cluster have that era.
- **Repeated:** 4 of 4 runs with five nodes, and 1 of 1 with three. If the snapshots are first started after the upgrade, it refuses to serve (3 of 3).

A disk that is only one commit ahead, and joins late, is overwritten too. We had called that a limit, since a leader's death leaves the same disk. The same check refuted that: asking an operator is safe in both cases.

**Tried, and not kept.** A node showed the cut before its record's last delta (`old_record::last_commit`), and the coordinator trusted that whatever the counts were. This bug's case then refused, as it should.
But the base is written again every few commits, and a record with no delta could then show only its era. Such a disk would be overwritten however far ahead it was, which brings back part of A151.
`a_disk_of_0_2_0_is_evidence_unless_a_leaders_death_explains_it` failed on such a record.

**Fix.** The exception is gone. A record of 0.2.0 counts as evidence of its last commit, even if that is only one ahead ([731](731-no-clock-orders-two-histories.md)).

**Cost.** If 0.2.0 was killed, a node that starts late may have a commit that was never announced, and an operator is asked.

**Test.** `A158_snapshots_that_ran_on_0_2_0_overwrite_the_newest_disk.py` in `tests/bugs/cases`. It starts from stored disks of 0.2.0.
