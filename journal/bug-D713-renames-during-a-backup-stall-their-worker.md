# D713. Renames during a backup stall their worker

**Open.** An independent tester of trades found it in 0.4.0. No fix has been tried yet.

- **How it shows.** With 100,000 renames a second, a backup crawls, and its worker's rate falls to a tenth.
- **Cause.** A snapshot's cursor keeps both names of every rename, and a backup clones the cursor for each version.
- **Likely fix.** Make the cursor cheap to copy, and keep a name only while the walk can still meet it.
- **Work-round.** Back up while renames are few.
- **Test.** The case `D713_renames_during_a_backup_stall_their_worker.py`, which is expected to fail.
