# D49. A30's refusal came back after the rewind that it asks for, if the abandoned upgrade had been rewound

**Found by** an independent check of the fix for [A30](bug-A30-upgrade-after-a-back-out.md), and explained by reading.

**How it showed.** An upgrade was rewound, and then backed out. The next upgrade was refused, and said to run `tidemark rewind`. After that it was refused again, in the same words. Nothing was lost.
With 253b789 as the earlier release, acc411f needed two rewinds in three runs of three, on one node and on three. Now one is enough in all three.

**Cause.** A rewind leaps past the newest mark on its machine's disks, but it read only the notes. The earlier release had written over those. The witness's record, which had leapt once already, still outranked the store.

**Fix.** A rewind reads the records too. If its machine has none of that history, it still cannot leap far enough, and the coordinator now says to run `tidemark rewind` again.

**Tests.** `one_rewind_is_enough_after_saved_files_are_put_back_over_a_cluster_that_was_rewound` in `crates/cli/tests/old_store.rs`,
and `a_rewind_that_could_not_see_an_abandoned_upgrades_rewind_is_told_to_be_made_again` in `crates/server/src/coordinator/standby/tests.rs`. Both failed before the fix.

**Cost.** A rewind reads a few more files.

**An independent attempt.** In 24 random histories of upgrades, rewinds and back-outs on real processes, none needed a second rewind.
