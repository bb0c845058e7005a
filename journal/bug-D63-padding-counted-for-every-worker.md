# D63. One `SETRANGE` on an empty disk stopped a worker's writes

**Found by** an independent check of the fix for [D57](bug-D57-padding-takes-no-room.md), on real processes. That fix caused it, and it was in no release.

**How it showed.** With 16 workers on an empty disk of 1 GiB, a string was padded to 58 MiB. Every write to that worker's shards then got `TRYAGAIN`, with 955 MiB free.

**Cause.** A worker took each of the disk's other writers to have as much padding as itself. That suits uncommitted bytes, which pass. Padding stays until a snapshot, and none was due.

**Fix.** Padding is counted once. The guess at the others' padding only makes compaction start early, and for that a shard's padding counts as log. Once a snapshot has written it out, every worker sees the room that it takes.

**Test.** `padding_is_counted_once_however_many_workers_share_the_disk` in `crates/server/src/worker/tests/logs.rs`. It fails without the fix. The independent check's two scripts now pass.

**Cost.** Much padding brings on a snapshot. Until that is written, other workers may take the same room.
