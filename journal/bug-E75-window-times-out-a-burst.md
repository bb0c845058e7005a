# E75. The window times out part of a burst on a slow disk

**Open.** One pipeline sets 60 values of 1 MB, each in its own shard, on a worker whose disk takes 12 MB/s. In three runs of four, two to four of them got `INDOUBT`, with no fault.
496776a answered all 60 from memory, and committed them 5 s later. Nothing that was answered is lost.

**Cause.** The [window](183-a-window-for-large-writes.md) takes 32 MiB at once, and the rest at the disk's speed. Deferred writes are not taken in order, so one can wait past `op_timeout_ms` while later ones run.

**A fix, argued and not built.** Let a write pass the window once it has waited for most of its time, so that only its shard's limits hold it. Under a lasting overload every write would then pass,
so measure the small writes' delay on a slow disk first.

**Test.** `no_write_of_one_burst_is_deferred_until_it_times_out` is expected to fail.
