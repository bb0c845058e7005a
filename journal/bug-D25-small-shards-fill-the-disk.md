# D25. Many small shards filled a disk for good

**How it showed.** An attempt to break the fix of D2 wrote small new values to 64 shards, with two workers on a disk of 24 MiB. The disk filled to its
last byte, answered writes were rolled back, and not even `FLUSHALL` was taken.

**Cause.** The reserve had room for a snapshot of the largest shard, which was tiny. But small blocks lie in a spool, and are written a second time, to their
shards' own files, before the spool is deleted. That took megabytes after the writes had stopped.

**Fix.** The reserve also has room for all that the disk's spools may hold: their allowance, or less while the logs are shorter than that.

**Test.** `many_small_shards_leave_room_to_file_what_a_spool_may_hold` in `crates/server/src/worker/tests/logs.rs`. Its worker has no real spool, so it checks the
room and not the filing. The case on real processes then stopped with 3 MiB free and no rollback, and took `FLUSHALL` and new writes.

**Cost.** Data cannot use up to 4 MiB more for each worker, and 64 KiB for each copy that the worker keeps.

**An independent attempt to break it** was by reading, and found nothing. The change only makes the reserve larger, by a bounded amount, and deletions do not wait for it.
