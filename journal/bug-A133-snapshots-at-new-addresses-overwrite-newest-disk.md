# A133. The newest disk is overwritten if the snapshots run at new addresses, or are from before a rewind

An independent check of the operator's tools found it on 15991d7d. It is a sibling of A84.

- **Promise:** recovery.md, Two histories: the cluster "stops as soon as a node or the store shows a commit that it lacks. Nothing is then served or overwritten". P18, P90.
- **Trigger:** A84's scene, in which machines 0 and 1 go back to copies of their files, and node 2 has the only disk with the later writes. In addition, either:
  1. those two machines have new addresses, as replacements usually do, and `label` was not deleted; or
  2. the cluster was rewound after the copies were made, and before those writes.
- **How it shows:** no operator is asked. `status` says `healthy`, and confirmed writes read as their old values. Node 2 is refilled, and after a compaction no disk has them.
  In the first case no warning even names node 2. Both also show if all three nodes start together. One machine that goes back alone does no harm.
- **Cause:** `lacks` (crates/coordinator/src/disputes.rs) counted a commit only if `commit.lineage == lineage.id()`.
  1. A copy at another address gets a new lineage as it claims (standby/choice.rs:142), so every commit of the original stops counting. The original's disk is still admitted, as a merely old one.
  2. The rewind gave node 2's history another lineage. By reading, A20a's older rule then lets two nodes outvote it, though no operator gave up those commits.
- **Repeated:** 3 of 3 for each trigger. With neither, the cluster stops and keeps the disk.

**Fix.**

- `lacks` excuses a commit only if the judged record's own last rewind left it behind. That commit has other rewinds, and its mark precedes the rewind's by count or by time. `Lineage::id` now names only the rewinds, so no clock decides between a copy and its original.
- A clone that runs beside its original needs no excuse, since its nodes are turned away before they are judged. Any disk that would be admitted is evidence.
- A store's commit that was made after a witness's rewind, and without it, is a dispute too. With only the first change, the second trigger ended in the older refusal, which exits before the store has a note of it.
- A standby ignored the commits on every copied disk. If that disk was a witness's, the claim wrote over its record before the leader saw the dispute, and `rewind --from` had nothing to start from. A standby now judges each copied disk that its draft would admit.

**Not chosen.** Dropping the test of lineage: a rewind resets the eras, so every rewind would cause a dispute. Excusing by time alone: a node whose clock was ahead of a rewind would leave a note in the store, and the documented remedy would no longer be enough.
So a node that outlived the *store's* rewind is refused as before ([A20c](bug-A20c-abandoned-rewind-of-two-nodes.md)), with no note. Its disk is kept, but the refusal lasts only while that node runs.

**Tests.** `A133_snapshots_at_new_addresses_overwrite_the_newest_disk.py` in `tests/bugs/cases`, also with `--variant rewound`. The unit tests in `disputes.rs`.
In `crates/cli/tests/wrong_disks/histories.rs`, `the_newest_disk_stops_a_snapshot_at_new_addresses_…` failed 3 of 3 without the last change, and both ways out of a dispute now also run after a rewind.

**Cost.** One disk from a rewind that was abandoned ([A20a](bug-A20a-disk-from-an-abandoned-rewind.md)) looks just like the second trigger. Emptying it no longer ends the refusal: give the node its own disk, or run `tidemark accept lost-commits`. A20a's test now requires that.
The same goes for a clone's disk that is put in a node's place. No format changes.
