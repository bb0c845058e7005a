# A47. A41 remained if the earlier release's own store had been rewound, and its clock was later slow

**Found by** a tester of the fixes for [A41](bug-A41-back-out-of-a-rewound-upgrade.md) and [D49](bug-D49-rewind-after-a-rewound-upgrade.md), in 4 of 24 random histories on real processes.

**How it showed.** This release rewound a store of 253b789, as [A30](bug-A30-upgrade-after-a-back-out.md)'s refusal asks it to. The upgrade was backed out, the witnesses' records were left, and 253b789 ran with a clock an hour slow.
The next upgrade wrote the abandoned record over that release's store, and the shards did not load. acc411f did so in four runs of four, with one node and with three, and with the store kept or lost.

**Cause.** Such a rewind dropped `upgraded-at`, because the disks may show later changes of the earlier release that the operator has just given up. So only the times told those from changes made after a back-out.

**Fix.** Every rewind keeps `upgraded-at`, so a later change is known by its count. The leader of a rewound record notes the highest such mark on the disks that it admits (`GivenUpMarks`, in `coordinator/rewind.rs`).
A disk's mark up to that one was given up, and is no sign of a back-out. A store gets no such excuse. If acc411f made the rewind, there is no mark to compare with, so the record replaces no store of the earlier release.
The refusal is A30's, and now says whether the store or which nodes' disks show the later change.

**Tests.** `an_upgrade_that_began_with_a_rewind_replaces_nothing_that_came_after_it_with_a_slow_clock` and `a_rewind_that_kept_no_mark_of_the_upgrade_replaces_no_store_of_the_earlier_release` in `crates/server/src/coordinator/standby/tests.rs`. Both failed before the fix.
`the_marks_that_a_rewind_gave_up_are_not_taken_for_a_back_out_once_their_disk_has_joined` in `crates/server/src/coordinator/leader/tests/rewinds.rs` guards against a false refusal.

On real processes those four cases are now refused. The two with a store had every write after one rewind, and so did two more in which acc411f had made the first rewind. The tester's 24 histories all pass.
In four controls with one to five nodes, an old store was rewound without the other nodes' disks, and was then lost twice. It was written again each time.

**Cost.** An optional entry in the store, `given-up-to`. By reading, three cases that were only old are now refused:

- A store with changes of the earlier release that a rewind gave up is put back. It is enough to delete it.
- Any store of the earlier release is put back after a rewind by acc411f. The same will do.
- The store is lost or old, and a node that has been away since the rewind comes back with a higher mark than any other had. The error names that node. Its remedy is to empty that disk, which costs the node's shards if there is one copy.

**What it leaves.** [A48](bug-A48-back-out-to-an-older-copy-and-a-slow-clock.md).
