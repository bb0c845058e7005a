# A14d. A snapshot was not read back before the files that it replaces were deleted

**How it showed.** In a test, a sector of a snapshot went bad as it was written. The prune deleted the sound log, and the shard could not be loaded.

**Cause.** A snapshot counted as soon as it was synced.

**Fix.** A copy reads the snapshot back, past the page cache, every 2 MiB and at its end. One that does not match is a failed write, so it is
deleted and the older files stay. Reading it all just before the prune was the other choice, but a large shard's blocks would have waited for seconds.

**Test.** `a_snapshot_that_cannot_be_read_back_replaces_nothing` in `crates/log/tests/repairs.rs`.

**Cost.** Every snapshot is read once on each copy, with a sync for each 2 MiB. A block of that shard may wait behind one such step.

**An independent attempt to break it.** A review followed damage in the first, a middle and the last record of a step, and found that each fails the snapshot
before any prune. A file's header is not read back, but a load does without a damaged one.
