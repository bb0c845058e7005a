# A34. After a start from a snapshot, a client skipped the rollback, and called a missing write committed

**Found by** an independent check of the native clients, on real processes. It is what the fixes of [A11](bug-A11-snapshot-accepts-later-tokens.md) and [A17](bug-A17-snapshot-runs-a-clients-requests.md) left.

**How it showed.** A snapshot was taken while nobody wrote. A worker was then killed and recovered, which commits nothing. A client's write was answered, and the cluster died before it committed.
After a start from the snapshot, the client's wait said that the write was committed, and its new sessions were never served. That happened in 4 runs of 4.

**Cause.** A change of the layout raises the revision, and not the progress by which histories are compared. So the client accepted the copy's feed, but ignored its whole view for having a lower revision.
Once the copy's revisions passed the client's, their steps were applied to the lost history's view. The client had missed the rollback, and judged its old world-line by the new one's cuts.

**Fix.** Revisions order only the views of one era (`View::is_later_than`). A client or gateway takes a whole view from a later era whatever its revision, and leaves a worker that offers an earlier era at a higher revision.
A client finds its newest driver by progress first. The tool that takes and restores backups followed views in the same way, and now stops if the two orders disagree.

**Test.** `a_view_from_a_later_era_is_taken_whatever_its_revision_and_is_never_left_for_the_old_one` in `crates/client/tests/core/feed.rs`. It failed before the fix.
The independent check's case now gets `ROLLBACK`, and new sessions work. The changes to the choice of a driver and to the backup tool were made by reading.
Their tests are `a_token_is_written_by_the_driver_with_most_progress_whatever_its_revision` in `crates/client/tests/sessions.rs`,
and `a_backup_stops_if_eras_and_revisions_disagree_about_which_view_is_later` in `crates/server/src/backup/net.rs`. Each fails with its change taken out.

**Cost.** A few more sums of the cut for each whole view.

**Not chosen.** Ending the client would be safe too. But the copy has all that this client saw committed, and the same view was already taken if its revision happened to be higher.

**An independent attempt.** In the rounds against A33's fix, workers and leaders were killed after the snapshot, and every client either rejoined or ended. Nine backups through changes of leader succeeded.
