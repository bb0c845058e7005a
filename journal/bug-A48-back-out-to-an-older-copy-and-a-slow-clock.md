# A48. Two back-outs are still known only by their times

**Open.** The author of the attempt at [A47](bug-A47-back-out-of-an-upgrade-that-began-with-a-rewind.md) found it, and that attempt did not cover it. [A30](bug-A30-upgrade-after-a-back-out.md) had noted the first case as a cost.

**How it shows.** An upgrade is backed out, but a witness keeps its `record.*` files. The earlier release runs with a clock that shows a time before the upgrade. The next upgrade is not refused, and uses the abandoned record, in two cases:

- The earlier release went on from an older copy, and its count of changes is still below the one at which it was upgraded.
- acc411f rewound the abandoned upgrade, and the earlier release's store is lost too.

Each was run once on real processes with one node, and the shards then did not load. Where logs of the abandoned history are left, that history would be served, as in [A41](bug-A41-back-out-of-a-rewound-upgrade.md).
A back-out that replaces whole directories, as [operations.md](../docs/operations.md#changing-the-cluster) says to, leaves no record and is safe.

**Cause.** The earlier release's marks name no history. One with a lower count and an earlier time looks like a change from the upgraded store's own past, and nobody kept the ids of those. In the second case the record has no mark of the upgrade to compare with.

**Tests.** `an_earlier_release_that_went_on_from_an_older_copy_with_a_slow_clock_is_not_replaced` and `a_rewind_that_kept_no_mark_of_the_upgrade_does_not_replace_a_lost_store_that_came_after_it`,
in `crates/server/src/coordinator/standby/tests.rs`. Both are expected to fail.

**What was considered,** by reading and not by building it.

- Refusing every store of the earlier release but the one that was upgraded. A store from before the upgrade that is only old would then be refused, where it is now written again. A30's test requires that.
- Refusing any unknown mark on a disk. Such marks stay for good in the slots of workers that seldom answer for their node, so a plain upgrade would be refused once its store was lost.
- Erasing a disk's earlier marks when it first accepts a record, so that any which is found beside a record came later. This is the fix left to try. Workers share that file without a lock, and each writes only its own slots.
  Disks that acc411f upgraded already have both, and a single disk with saved files unpacked over it would have to remain only an old disk.
