# A47. A41 remains if the earlier release's own store had been rewound, and its clock was later slow

**Open, after a fix that was undone.**

**Found by** a tester of the fixes for [A41](bug-A41-back-out-of-a-rewound-upgrade.md) and [D49](bug-D49-rewind-after-a-rewound-upgrade.md), in 4 of 24 random histories on real processes.

**How it showed.** This release rewound a store of 253b789, as [A30](bug-A30-upgrade-after-a-back-out.md)'s refusal asks it to. The upgrade was backed out, the witnesses' records were left, and 253b789 ran with a clock an hour slow.
The next upgrade wrote the abandoned record over that release's store, and the shards did not load. acc411f did so in four runs of four, with one node and with three, and with the store kept or lost.

**Cause.** Such a rewind dropped `upgraded-at`, because the disks may show later changes of the earlier release that the operator has just given up. So only the times told those from changes made after a back-out.

**What was built.** In f5405a9 every rewind kept `upgraded-at`, so a later change was known by its count. The leader of a rewound record noted the highest such mark on the disks that it admitted, and took any up to that one as given up.
That mended the four cases, and the tester's 24 histories.

**Why it was undone.** A second tester found that it refused a sound cluster, with right clocks and no back-out. A node had been away during the rewind, and came back with a higher mark while etcd was down or old.
Nothing was served, and the remedies in the error lost confirmed writes in five runs of five. That is worse than this bug, which needs a partial back-out and a wrong clock.

**What is left to try.** The record could name the nodes that have joined since the rewind, and disregard the earlier marks of any other. Or see the last idea in [A48](bug-A48-back-out-to-an-older-copy-and-a-slow-clock.md).

**Tests.** `an_upgrade_that_began_with_a_rewind_replaces_nothing_that_came_after_it_with_a_slow_clock` and `a_rewind_that_kept_no_mark_of_the_upgrade_replaces_no_store_of_the_earlier_release`, in `crates/server/src/coordinator/standby/tests.rs`, are expected to fail.
