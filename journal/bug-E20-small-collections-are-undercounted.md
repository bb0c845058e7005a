# E20. Lists and sorted sets of one element take more memory than is counted

**How it showed.** A store of 200,000 lists of one element allocated 1.63 times what it counted toward `max_memory`. With sorted sets it was 1.32 times.

**Cause.** A list was counted by its elements, but its B-tree allocates a whole node for the first, and a root for the twelfth. A sorted set's two remembered orders and its arenas' headers were left out.

**Fix.** They are counted. The allocator's own overhead still comes on top.

**Tests.** `collections_of_one_element_take_about_the_memory_that_is_counted` in `crates/store/tests/charges/memory.rs`, which now allows 10% and not 30%.

**Cost.** The same data counts for more: up to 240 bytes for a list of under six elements, 384 for one of over eleven, and 128 for a sorted set. A cluster that was nearly full of those may be past its limit after an upgrade.
It still loads, since no limit applies to that, and writes get `OOM` until keys are deleted or the limit is raised. A restore leaves out 384 bytes of each list and sorted set, so an old backup still fits a like cluster.

**An independent attempt to break it.** The test fails without the fix, with ratios of 1.61, 1.31 and 1.40. After 400 random runs of every command, with undo and replay, the count equalled the sum over the keys, and it returned to zero.
On real processes, 253b789 was filled to its limit of 400 MiB with lists of one element. Its directory opened, and its backup was restored under the same limit. Both then counted 682 MiB, and the restored cluster could be emptied.
But a worker's successor does not know what was left out. When the worker was killed late in that restore, the restore stopped at the memory limit, and said to run it again. That is [E42](bug-E42-restore-forgets-its-allowance.md).
