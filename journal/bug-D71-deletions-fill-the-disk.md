# D71. A stream of `DEL`s filled an outgrown disk, and then nothing could be deleted

**Found by** an independent check of the operator's guide, on real processes. The fix for [D64](bug-D64-full-disk-refuses-long-del.md) had widened it.

**How it showed.** Small keys had filled a disk of 64 MiB, and eight clients deleted them 2,000 at a time. There was a rollback, no room was left, and `DEL` and `FLUSHALL` got `TRYAGAIN` with no end.

**Cause.** A `DEL` has no excess, so nothing held it back. It logs its names in every shard at once, and snapshots give room back one shard at a time.

**Fix.** The throttle of [D70](bug-D70-expiry-fills-the-disk.md). A request that passes it is deferred. `FLUSHALL` and `FLUSHDB` never are.
A removal of over 2 KiB may not use the disk's last 1.25 MiB. Shorter ones may, at ten a second for each worker, so that a large key can still be deleted.

**Tests.** `a_stream_of_deletions_does_not_outrun_compaction` and `deletions_leave_room_for_a_flush_where_no_snapshot_fits` in `crates/server/src/worker/tests/logs.rs`. Both fail without the fix. The independent check's script now empties the disk with no error.

**Cost.** Emptying an outgrown disk starts slowly. With 16 shards and names of 44 bytes it took 11 s, against 7 s before.
Long `DEL`s can time out at first, and must be sent again. With names of 200 bytes 6 got `INDOUBT`, and with two copies 24 did, against 4 before. Neither run had a rollback.
Pops and other writes that add no data wait in the same way, where the disk has no room beside a snapshot.

**What it does not cover.** Short removals that go on for long enough can still use up the last room, if no snapshot fits. It does not cure [D59](bug-D59-stream-of-removals-stalls.md).

**Review.** An independent check attacked this fix. Its throttle had caused [D74](bug-D74-removals-starve-expiry.md), which is fixed. The independent check found nothing else.
