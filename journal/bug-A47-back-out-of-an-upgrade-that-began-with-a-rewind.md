# A47. A41 remains if the earlier release's own store had been rewound, and its clock was later slow

**Found by** an independent check of the fixes for [A41](bug-A41-back-out-of-a-rewound-upgrade.md) and [D49](bug-D49-rewind-after-a-rewound-upgrade.md), in 4 of 24 random histories on real processes.

**How it showed.** This release rewound a store of 253b789, as [A30](bug-A30-upgrade-after-a-back-out.md)'s refusal asks it to. The upgrade was backed out, the witnesses' records were left, and 253b789 ran with a clock an hour slow.
The next upgrade wrote the abandoned record over that release's store, and the shards did not load. acc411f did so in four runs of four, with one node and with three, and with the store kept or lost.

**Cause.** Such a rewind dropped `upgraded-at`, because the disks may show later changes of the earlier release that the operator has just given up. So only the times told those from changes made after a back-out.

**The first fix.** In f5405a9 every rewind kept `upgraded-at`, so a later change was known by its count. The leader of a rewound record noted the highest such mark on the disks that it admitted, and took any up to that one as given up.
That mended the four cases, and the independent check's 24 histories.

**Why it was undone.** A second check found that it refused a sound cluster, with right clocks and no back-out. A node had been away during the rewind, and came back with a higher mark while etcd was down or old.
Nothing was served, and the remedies in the error lost confirmed writes in five runs of five. That is worse than this bug, which needs a partial back-out and a wrong clock.

**Fix.** The disks now show a back-out, with no clock and no count. After each record, in the same file, a witness writes the ids of the earlier release's marks that were on its disk at its last promise (`worker/witness/records.rs`).
This release never adds such a mark, so any other came later. A record of acc411f or 539d363 has no ids. There a mark is known to be later if a worker's promise has gone from beside its record.
A witness's report gives that mark, or any such mark if it has no record. One disk proves nothing, since it may be old, or its node may have missed the upgrade.
So a witness's record does not replace the store in either of two cases (`coordinator/standby/back_out.rs`):

- Two nodes show such a mark, and both are known to have had a record. For that, the claim that upgrades a store now notes that no witness has had one yet.
- Two witnesses show one, or the only witness does, and fewer than half are known to show none.

The coordinator then waits and says why. It does not exit, since a report may be from before another coordinator's claim, and the next one mends that. The checks by count and time are as they were.

**Tests.** `an_upgrade_that_began_with_a_rewind_replaces_nothing_that_came_after_it_with_a_slow_clock` and `a_rewind_that_kept_no_mark_of_the_upgrade_replaces_nothing_that_came_after_it`, in `crates/server/src/coordinator/standby/tests.rs`. Both fail without the rule.
They replace three tests that were expected to fail, which gave the coordinator only a store or a join. Those cannot tell a back-out from an old store or from the node that undid the first fix, so the new ones give it the witnesses' reports too.
`an_old_disk_or_a_node_that_missed_the_upgrade_is_not_taken_for_a_back_out` guards the other side. The last four in `crates/server/src/worker/witness/tests.rs` cover the disk.

**What was run,** on real processes with 253b789 an hour slow. 539d363 used the abandoned record in eight of nine back-outs of this kind and of [A48](bug-A48-back-out-to-an-older-copy-and-a-slow-clock.md)'s.
The fix used it in none of sixteen, with one node and three, with etcd, and with the store kept or lost. Each had every write after one rewind, and again after its store was lost.
None of twenty sound clusters was held back. They had one old disk and an old or lost store, or were killed during the upgrade, five of them with three of nine nodes away. Nor was any of eleven of the second check's cases.

**A fault in this fix.** At first the ids were read again for each record. A mark that had been written over with no sync was then left out, and came back after a power cut.
`outside/run.py upgrades` found that: a sound cluster of five was held back after a power cut and the loss of its store. A promise syncs the file, so the ids are now read there.
The test is `a_mark_that_a_power_cut_brings_back_does_not_seem_later`.

**Cost.** A report has a new field, within protocol 9. A record's file has nine more bytes, and up to ten for each such mark. Earlier releases ignore them.
If two witnesses' disks go back to before the upgrade, and the store is old or lost too, the cluster now waits until one of them is put right or emptied.
It also waits if acc411f or 539d363 made the upgrade with witnesses away, and was killed within about a second, as [A56](bug-A56-advice-after-a-false-refusal.md) describes.

**An independent attempt.** A check ran 58 sound upgrades and 14 power cuts with no wrong value, and 18 partial back-outs of which none served the abandoned record. Sixteen more upgrades stalled without this refusal, mostly from set-ups that cannot serve, and were not compared with 539d363.
The independent check found A56, and judged the tests that were replaced to be as strict as before.
