# A40. A client of a snapshot's copy took commits from the original

**Found by** reading. It is what the fix of [A34](bug-A34-snapshot-with-a-lower-revision.md) left.

**How it showed.** In a test of the client's core, a client joined a cluster that had been started from a snapshot, and wrote. Its feed then moved to a worker of the original, which still ran and had committed nothing since the snapshot.
The original's next commit was applied to the copy's view, and the client's wait said that its write was committed. The client also took that worker's clock and confirmations. Gateways have the same core. It was not tried on real processes.

**Cause.** A worker in an earlier era, at a lower revision, was taken to be only behind. Its steps were then applied as soon as their revisions passed the view's.

**Fix.** A client or gateway leaves any worker whose whole view is from an earlier era than its own (`core/subscription.rs`). The tool that takes and restores backups had the same gap, and has the same rule.

**Tests.** `an_original_that_runs_on_beside_its_copy_commits_nothing_for_the_copys_client` and `a_worker_of_an_earlier_era_neither_confirms_the_view_nor_sets_the_clock` in `crates/client/tests/core/feed.rs`,
and `a_backup_believes_a_worker_that_is_behind_only_within_one_era` in `crates/server/src/backup/net.rs`. All three failed before the fix.

**Cost.** Just after a change of leader, a feed that moves to a worker which has not heard of that change moves on again, and the client logs a warning.

**Not chosen.** Staying with such a worker, and ignoring it until it has reached the view's era. Steps, clocks and confirmations would each need a check.

**An independent attempt.** A check showed it on real processes with a gateway: acc411f confirmed a write that was lost in three runs of three, and this build in none. In 79 rounds of faults among the coordinators, every gateway served again within a second.
