# A151. The newest disk is overwritten if 0.2.0 wrote it last

An independent check of the upgrade found it on 17b4b48b. It is a sibling of A84 and A133.

**How it showed.** At the first start after an upgrade, machines 0 and 1 came back from copies that were made while node 2 was off. Node 2 had its own disk, with later confirmed writes of 0.2.0.
`status` said `healthy`, and those writes read as their old values, in 7 runs of 7. That broke P18 and P90.

**Cause.** 0.2.0 recorded no `Announced`, and only that counted as evidence ([341](341-two-histories.md)). So two nodes outvoted the third.

**Fix.** The last commit of a record of format 6 now counts, except as far as a leader's death can explain it. [655](655-evidence-on-the-disks-of-0-2-0.md) has the rule.

**Tests.** `A151_upgrade_overwrites_the_newest_disk.py` in `tests/bugs/cases`, on stored disks of 0.2.0, and `a_disk_of_0_2_0_is_evidence_of_its_last_commit_however_many_changes_the_others_made` in the coordinator.

**Cost.** An upgraded store has one more entry, `inherited-changes`.
