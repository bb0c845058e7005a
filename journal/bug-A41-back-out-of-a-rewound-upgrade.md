# A41. A30 remained if the abandoned upgrade had been rewound, and its clock was fast

**Found by** reading, on the way to [D49](bug-D49-rewind-after-a-rewound-upgrade.md).

**How it showed.** A cluster was upgraded and rewound while its clock was an hour ahead. The upgrade was backed out, and the earlier release ran on. The next upgrade wrote the abandoned record over that release's store.
In four runs on real processes, with one node and with three, acc411f started with no refusal. In the two in which the earlier release had confirmed writes, the shard then did not serve, since only that release's logs were left. In the other two it served the abandoned history.
Now each is refused, and has the earlier release's data after the rewind that the error asks for.

**Cause.** A rewind dropped `upgraded-at`, by which [A30](bug-A30-upgrade-after-a-back-out.md)'s fix knows the earlier release's later changes. A rewind's count is above all of theirs, so only the times were left to compare.

**Fix.** A rewind of an upgraded store keeps that mark, and gives it the rewind's time (`coordinator/rewind.rs`).

**Test.** `an_upgrade_that_was_rewound_with_a_fast_clock_replaces_nothing_that_came_after_it` in `crates/server/src/coordinator/standby/tests.rs`. It failed before the fix.

**Cost.** None. The entry and its format are the same.

**What it left.** If it was the earlier release's own store that was rewound, the mark was still dropped. That is [A47](bug-A47-back-out-of-an-upgrade-that-began-with-a-rewind.md).
