# E188. A copy that is left behind twice stays failed

The simulator's sweep with every feature found it, in 1 seed of 6,400. It has not been shown on real processes.

**How it shows.** In seed 1000097, with `--on-crash rollback`, three nodes return from a blackout under load. Six seconds later one copy is called slower than its shard's writes,
and ten seconds after the last fault the cluster is not healthy. An earlier commit failed in the same way in seed 1000386. In seed 2 with only `--chains`, a drain does not end.

**Cause.** The copy was left behind during its refill, which then began again: 15 times in seed 1000097, and 7 times in seed 2. It had about the speed of the others, and writes were waiting for it ([441](441-copies-that-are-outrun.md)).

1. That wait does not stop the log. Small writes, chains' steps and writes near their deadlines still run. Yet the owner dropped blocks at the same bound as for a copy that is away.
2. Under overload a compaction's window grows with the logs' queue, but a refill's stayed fixed. So a refill took several times as long as the other copies' snapshots. Its copy also measured slower for that, and nothing waited for it any more.

**Fix.** The owner keeps eight times the usual blocks for a copy that it would wait for, within the worker's budget. A refill's window grows too, up to four times.
[640](640-refills-under-writes-that-cannot-wait.md) has the options, the wrong guesses and the cost.

**Tests.** The simulator's story `a_copy_that_is_catching_up_is_not_left_behind_again_by_writes_that_cannot_wait`, the log's `catch_up.rs`, and the worker's `a_refills_window_grows_with_the_logs_queue_to_four_times_its_size`.
The story held in each of 40 seeds, and failed in each without the fix. The sweeps run the first seed, and skip none any more.
