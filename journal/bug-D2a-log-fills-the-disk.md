# D2a. The log filled a disk that was twice the data, for good

**How it showed.** Overwrites alone filled the disk. Answered writes were rolled back, and from then on not even `FLUSHALL` was taken.

**Cause.** Compaction waited for the files to reach 2.5 times the data, whatever the free space. By then no snapshot fitted, and a deletion is a write.

**Fix.** Copies tell their free space with their acks. Each disk keeps a reserve for a snapshot of its largest shard, and a quarter more
(`worker/copies/space.rs`). Near the reserve, a shard is due as soon as a snapshot would free a quarter of its size. At the reserve, writes that may add data
wait, and deletions go on. A snapshot begins only where an upper bound on its size fits, since one that cannot end fills the disk again and again.
A copy refuses a large write that would leave it full, so workers that share a disk and compact together cannot fill it either. The guide says how large a disk must be.

At first a worker knew only its own shards, so small ones that grew could take the room that another worker's large shard needed. The leader now tells
a worker, each second, of any shard on its disks that is larger than its own (`leader/space.rs`).

A run with four workers on one disk then stuck just past the reserve. Each had counted only its own writes in flight, and had counted on a snapshot to free as much as
it took, though the data had grown. Both are now allowed for. And once writes have waited for a second, a snapshot is tried every few seconds even if its upper bound does not fit.

**Tests.** In `crates/server/src/worker/tests/logs.rs`: `overwrites_never_fill_a_disk_that_holds_the_data_and_a_snapshot`,
`a_snapshot_that_may_not_fit_is_tried_when_nothing_else_would_free_the_disk`,
`a_worker_leaves_room_for_a_snapshot_of_another_workers_larger_shard` and `a_disk_that_the_data_has_filled_takes_deletions_and_then_writes_again`.

**Cost.** One new message. One `statvfs` for each write to a shard's own files, and a subtraction for each request that may add data. Data can no longer use the reserve, which
with one shard is over half of the disk. A disk that is short of space writes four bytes of snapshot for each byte of log, and more once it is at the reserve.
A disk that something else has filled to its last megabyte still takes no deletions.

**An independent attempt to break it.** Real processes filled small disks with new keys, with `COPY`, with four workers, with 64 small shards, and with two
copies on unequal disks. The last two failed: see [D25](bug-D25-small-shards-fill-the-disk.md) and [D26](bug-D26-full-copy-stays-failed.md). Reading found
[D27](bug-D27-absent-copy-lends-room.md).

**A rollback with 30 MiB free.** The original case once failed so, on a machine with ten runnable threads to a core. Space was not the cause: sound runs bottom out at 30 to 34 MiB, and 18 more held under like load, three of them down to under 10 MiB.
Freezing the disk for 6 s gives the same picture, a rollback with 31 MiB free. So it was most likely the eviction of a disk that made no progress for 4 s. That run's log was not kept, so this is not proven.
