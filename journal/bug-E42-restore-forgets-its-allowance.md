# E42. A restore of an old backup stops at the memory limit if its worker is killed late

**How it showed.** The independent check of the fix for E20 met it. A cluster of 253b789 was filled to its limit of 400 MiB with lists of one element, and its backup was restored into a like one. When the worker was killed at 638 MiB, the restore stopped with
`the shard is at its memory limit`, though nothing had been rolled back. It was still all or nothing (P60), but a full cluster's backup must fit a like one, whichever release made it (P63).

**Cause.** What earlier releases did not count was added up as the batches came, and kept only in the worker's memory. A shard that was loaded again had the keys without that sum.
A second restore also went on from the first one's sum, after it had deleted the keys.

**Fix.** The store counts its lists and sorted sets, and the allowance follows from that count.

**Tests.** `a_restore_goes_on_in_shards_that_were_loaded_with_what_earlier_releases_did_not_count` in `crates/server/src/worker/tests/memory.rs` failed before the fix. It replaces a test of the sum.
The random tests of undo and replay check the count. The same restore on real processes, with the worker killed past 625 MiB, now finishes.

**Cost.** An addition when a list or a sorted set comes or goes.

**An independent attempt.** A check restored a full backup of 253b789, of 1,157,560 lists, with the worker killed at 635 and at 653 MiB. Both finished. Sorted sets and two copies were not tried.
The new tests had lost the old one's floor of 240 bytes for a list, and it has been put back.
