# D57. The padding of `SETRANGE` was not counted against the disk

**Found by** the author of the fix for [D55](bug-D55-short-command-logs-much.md), as its sibling.

**How it showed.** In a test, a disk of 24 MiB took forty strings that were each padded to a megabyte. No snapshot of them could ever fit.

**Cause.** The log leaves padding out, and a snapshot writes it. The size of the next snapshot was taken to be at most that of the shard's files.

**Fix.** Padding is part of a request's excess. A shard counts it until a snapshot has written it out, and meanwhile it adds to the reserve and to what is on its way to the disk.

**Test.** `padding_counts_against_the_disk_before_a_snapshot_writes_it_out` in `crates/server/src/worker/tests/logs.rs`. It fails if the shard does not keep the count.

**Cost.** Padding that the disk could not hold gets `TRYAGAIN`. The count is only in memory, so a shard that is loaded again does not know of the padding in its log until its next snapshot.

**An independent attempt to break it** found [D63](bug-D63-padding-counted-for-every-worker.md).
