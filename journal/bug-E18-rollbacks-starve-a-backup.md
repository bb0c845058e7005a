# E18. Every rollback restarts a backup

**How it showed.** A backup began again from nothing at each rollback, even one that undid no write, and failed at the fifth. [D1c](bug-D1c-rollback-abandons-snapshot.md) was the same for repairs.

**Cause.** A rollback ended every tap, and a new world-line or any broken link ended the backup's attempt.

**Fix.** A tap outlasts a rollback. Each chunk names the newest version that it may show, so what a rollback voids is always the end of the shard's file. The backup cuts that off, and the
tap goes back to the cursor that it had before the first such chunk. What is left is what the backup would have had if the undone writes had never run.

A shard that changes hands, or whose link breaks, is read again from nothing, alone. The view may come from any worker, and is still confirmed before the cut is chosen (A10). A cut is chosen only while
every tap is in its world-line and tenure. A backup fails if one shard is refused or cut off five times in one tenure, or is lost a hundred times in all.

**Tests.** `a_backup_outlasts_many_rollbacks_and_holds_what_survived_them` (`crates/cli/tests/backup.rs`) compares the restored keys with the source's after seven rollbacks. The worker's half is
`a_backup_outlasts_a_rollback_and_reads_again_only_what_may_show_an_undone_write`, and the store's is `a_snapshot_goes_on_from_an_earlier_cursor_after_an_undo`.

**Cost.** A backup's messages changed, and its files did not. A tap keeps a cursor, and the backup a checksum's state, for each uncommitted version. A worker that is given another's shards is read at
`--rate` for each of its links. The shards of a worker that dies must still be read again, since the versions that it had not sent died with it.

**What was rejected.** Reading again every shard that undid a write is simpler. But under load that is every shard, so such a backup would never end either.

**An independent attempt to break it.** On real processes, 16 slow backups each ran through four to eight faults (killed workers or leaders, paused nodes and drains), with one copy and with two, while three sessions wrote in turn to lists and large sets on all shards.
Each restored cluster held a prefix of every session, all that was committed before the backup, and nothing that its source had lost. It also read the cursors, the cutting of files and the choice of the cut, and found nothing.
