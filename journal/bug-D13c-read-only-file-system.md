# D13c. A file system that had gone read-only could not be loaded

**How it showed.** After ext4 had aborted, and the worker had restarted, the shard could be neither read, drained nor backed up.

**Cause.** Files and their directory are synced before they are read, and such a file system refuses a sync.

**Fix.** That refusal no longer fails a read. But the sync had a purpose: a block that was written and never synced must not count as persisted.
So a copy that could not sync vouches only for positions that are already committed, until it can sync and has read its files again.

**Test.** `a_read_only_file_system_is_loaded_and_vouches_for_nothing_that_it_could_not_sync` in `crates/log/tests/repairs.rs`. Its disk is simulated.

**Cost.** None.

**An independent attempt to break it.** A review looked for a position past the committed one that a copy which could not sync might vouch for, and found none.
The script holds.
