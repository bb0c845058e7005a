# D2b. One write that was too large for the disk left its shard read-only

**How it showed.** A value of 50 MiB was rolled back for want of space. With 40 MiB free, the shard then refused every write until its worker restarted.

**Cause.** A copy asked for as much room as its last failed write, even after that had been rolled back. And if the write had gone to a segment that held
earlier blocks, the part that fitted stayed there, and the disk really was full.

**Fix.** The size is forgotten when a stream opens with no block waiting. A write of over a megabyte is refused before it begins, unless it fits with a megabyte to spare.
Once a worker has a shard of a megabyte, a request that would use the reserve is not run at all, so it costs no rollback.

**Test.** `a_write_that_was_too_large_leaves_the_disk_writable_once_it_is_rolled_back` in `crates/log/tests/repairs.rs`. The test before it there demanded the bug,
and now asks the same while the block still waits.

**Cost.** None.

**An independent attempt to break it.** Nothing was found by review, and the script holds. The test that was changed did demand the bug. It still requires that
the disk is not writable while the large block waits, nor while its syncs fail.
