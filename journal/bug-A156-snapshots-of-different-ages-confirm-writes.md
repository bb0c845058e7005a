# A156. Snapshots of different ages are taken for damage, and confirm writes

An independent check of D182's fix found it on ba6d2ce1. That fix caused it, and brought this part of A85 back.

- **Promise:** a node with an old disk catches up before it answers (P17), and confirmed writes are never lost (P18).
- **Trigger:** three nodes, two copies, etcd. Two disks are snapshotted, and after a write the third. One more write is confirmed, and the power fails within half a second. All nodes are then started from the snapshots by mistake. No file is damaged.
- **How it shows:** an idle shard confirms a write. The newest disks are then refused, and whichever set the operator chooses lacks a confirmed write.
- **Cause:** `Damage::review` (crates/coordinator/src/leader/damage.rs:41-48) compares each copy with the newest record of any witness, and with the highest `reached` of any disk. A disk's logs need only reach as far as its own record.
  So the two older copies count as damaged, and `shard_beyond_every_disk` (leader/disks.rs:207) no longer waits for that shard.
- **Proposed fix:** call a copy damaged only if its own disk's `reached` is at least `highest`. That would also mend [D196](bug-D196-old-disks-are-taken-for-damaged.md). With one copy, an empty disk may still need today's rule, for the rewind of one of two nodes.
  By reading, a sound copy that only lagged would still count as damaged, since a commit waits for two copies of three. So with two copies, also require that no copy has shown all that the record names.
- **Repeated:** 3 of 3 runs. It holds before D182's fix (3 of 3), and if nothing is written between the snapshots (2 of 2).

**Fix.** D182's fix was [taken out](635-damaged-or-old.md). The proposed mending was not tried, since there was no time to check it.

**Test.** `A156_snapshots_of_different_ages_confirm_writes.py` in `tests/bugs/cases`.

**Cost.** D182 is open again.
