# D32. A store from just after a rewind comes back, and is refused for good

**How it showed.** In a review of [A13](bug-A13-rewind-past-a-short-log.md)'s fix. The store was copied between `tidemark rewind` and the next start, which is a likely moment for a snapshot. The cluster ran until its logs had been cut.
When that copy came back, the coordinator refused to lead, and advised restoring a backup. Every witness had a newer record.

**Cause.** Such a store lists the shards whose logs the command could not read. The standby was not shown it until they were known to reach back to it, and so never asked the witnesses.

**Fix.** If a node that has joined has a newer record, the standby is shown the store. It may then claim with a witness's record, and still not with the store's own.

**Test.** `a_store_from_just_after_a_rewind_is_written_again_though_the_logs_have_left_it_behind` (`old_store.rs`). It failed before the fix.

**Cost.** None.

**An independent attempt.** By reading, and by rerunning its test. It looked for a way to claim the unchecked store itself, also from the store in memory of [D33](bug-D33-old-member-breaks-etcd.md), and found none.
