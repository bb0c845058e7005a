# D96. The newest disks are refused after a start from a snapshot

**Fixed.** It was found on real processes ([273](273-breaking-the-new-mechanisms.md)). b3ba1c0e has it too, and 496776a does not.

**How it shows.** Every node is started from a snapshot that was taken since it last restarted, and etcd is not. No shard loads, which is right. The operator puts the newest disks back, and now no coordinator leads: each node `has an old disk`.
No answer was wrong.

**The advice is mended.** `status` asked only for the disks that the nodes last ran on. Those are the snapshot's, and with them it offered `accept lost-shards` for every busy shard.
On the snapshot it now asks first for the newest disks, and on those it gives the step below. The stamps do not tell these disks from old ones, beside which an empty etcd would lose writes. So the step is for an operator who knows that they are newer, and etcd's data is kept.

**Cause.** etcd had the whole record, so a coordinator led beside the old disks, and recorded them as the nodes' own ([201](201-naming-each-disk.md)), though nothing was committed on them.

**Fix.** With two copies, a start is not counted while a shard has not loaded whose last commit that disk never heard of, unless something has been written since (`leader/disks.rs`).
So the newest disks stay on record. The model already lets a count come at any later time, so no rule of the witnesses changes.

| Option | Verdict |
| --- | --- |
| Let a replaced disk back if its stand-in committed nothing | Argued. It weakens the rule that the model searched |
| Serve nothing at all from such disks | Argued. One lost shard would then stop a cluster after a blackout |
| **Count the start at the first write** | Chosen |

**What was left became A85, which [341](341-two-histories.md) fixes.** A shard that was idle since the snapshot loads, and may confirm a write. Each set of disks then lacks a confirmed write, and only an operator can choose. `status` gives the steps.

**Tests.** `the_newest_disks_serve_again_after_a_start_from_a_snapshot_that_left_out_etcd` in `crates/cli/tests/procedures.rs`. The test of the advice beside it now gives up the lost shards first, so that it still meets the refusal.

Later stamps shifted `a_blackout_leaves_no_note_that_the_witnesses_cannot_meet`, whose seed 0 then missed its planted bug in all three blackouts. It now has six, each checked as before.
