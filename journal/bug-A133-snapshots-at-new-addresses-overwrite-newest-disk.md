# A133. The newest disk is overwritten if the snapshots run at new addresses, or are from before a rewind

**Open.** An independent check of the operator's tools found it on 15991d7d. It is a sibling of A84.

- **Promise:** recovery.md, Two histories: the cluster "stops as soon as a node or the store shows a commit that it lacks. Nothing is then served or overwritten". P18, P90.
- **Trigger:** A84's scene, in which machines 0 and 1 go back to copies of their files, and node 2 has the only disk with the later writes. In addition, either:
  1. those two machines have new addresses, as replacements usually do, and `label` was not deleted; or
  2. the cluster was rewound after the copies were made, and before those writes.
- **How it shows:** no operator is asked. `status` says `healthy`, and confirmed writes read as their old values. Node 2 is refilled, and after a compaction no disk has them.
  In the first case no warning even names node 2. Both also show if all three nodes start together. One machine that goes back alone does no harm.
- **Cause:** `lacks` (crates/coordinator/src/disputes.rs:75) counts a commit only if `commit.lineage == lineage.id()`.
  1. A copy at another address gets a new lineage as it claims (standby/choice.rs:142), so every commit of the original stops counting. The original's disk is still admitted, as a merely old one.
  2. The rewind gave node 2's history another lineage. By reading, A20a's older rule then lets two nodes outvote it, though no operator gave up those commits.
- **Proposed fix:** excuse a commit only if a rewind in the *leader's* lineage gave it up. Any other commit of this cluster that the history lacks is a dispute.
- **Repeated:** 3 of 3 for each trigger. With neither, the cluster stops and keeps the disk.

**Test.** `A133_snapshots_at_new_addresses_overwrite_the_newest_disk.py` in `tests/bugs/cases`. Run it with `--variant rewound` too.
