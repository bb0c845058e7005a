# A48. Two back-outs are still known only by their times

**Fixed** by [entry 202](202-waiting-instead-of-guessing.md), which replaced the fix below. The author of the attempt at [A47](bug-A47-back-out-of-an-upgrade-that-began-with-a-rewind.md) found it, and that attempt did not cover it. [A30](bug-A30-upgrade-after-a-back-out.md) had noted the first case as a cost.

**How it showed.** An upgrade is backed out, but a witness keeps its `record.*` files. The earlier release runs with a clock that shows a time before the upgrade. The next upgrade is not refused, and uses the abandoned record, in two cases:

- The earlier release went on from an older copy, and its count of changes is still below the one at which it was upgraded.
- acc411f rewound the abandoned upgrade, and the earlier release's store is lost too.

Each was run once on real processes with one node, and the shards then did not load. Where logs of the abandoned history are left, that history would be served, as in [A41](bug-A41-back-out-of-a-rewound-upgrade.md).
A back-out that replaces whole directories, as [operations.md](../docs/operations.md#changing-the-cluster) says to, leaves no record and is safe.

**Cause.** The earlier release's marks name no history. One with a lower count and an earlier time looks like a change from the upgraded store's own past, and nobody kept the ids of those. In the second case the record has no mark of the upgrade to compare with.

**Fix.** That of [A47](bug-A47-back-out-of-an-upgrade-that-began-with-a-rewind.md) covers both cases, since it uses neither counts nor times. That entry says what was run.
A first form of it needed most witnesses to show the earlier release's marks. On real processes it then lost confirmed writes when 253b789 had run on two nodes of five, whose directories had been replaced whole. That case is now held back too.

**What is left.** The earlier release runs with a slow clock, from an older copy or after a rewind, while the nodes that keep the abandoned record are down. At the next upgrade, at most one node shows its marks and is known to have had a record,
and at least half of the record's witnesses show none. The abandoned record is then used.

- If that release ran on one node, the files are those of one machine that went back to a snapshot, with the store. That must be mended from the witnesses ([A1](bug-A1-old-disk-votes.md)), so no rule can refuse the one and not the other.
- If it ran on nodes that are down at the next upgrade, nothing shows but a store that seems old.
- If it ran on nodes that were no longer witnesses, they look like nodes that missed the upgrade, and refusing those is what undid the first fix for A47. The record could name every node that has ever had it. That was not built.
  A claim does not wait for nodes that are not witnesses, so it would catch only those that happened to answer first.

**Tests.** `an_earlier_release_that_went_on_from_an_older_copy_with_a_slow_clock_is_not_replaced` in `crates/server/src/coordinator/standby/tests.rs` now has the witnesses' reports, and fails without the fix.
`an_earlier_release_that_ran_on_only_one_of_the_upgrades_witnesses_is_not_replaced`, beside it, failed until then.

**What would not do,** by reading.

- Refusing every store of the earlier release but the one that was upgraded. A store from before the upgrade that is only old would then be refused, where it is now written again. A30's test requires that.
- Refusing any unknown mark on a disk. Such marks stay for good in the slots of workers that seldom answer for their node, so a plain upgrade would be refused once its store was lost.
- Erasing a disk's earlier marks when it first accepts a record. Workers share that file without a lock, so one could erase another's promise.
