# E34. `lost_operations_total` can count an operation twice

**Open.**

**How it shows.** It came with the fix for [E19](bug-E19-lost-operations-too-low.md). A client hears of a rollback only after a shard that stayed in service has also moved, or has failed in a later rollback. Its lost operations on that shard are then counted twice.
Only the metric is wrong. Sessions are told exactly what they lost.

**Cause.** The leader adds the counts for sound shards to those for failed ones. A client takes a shard for failed if its tenure has changed since the last view that it saw, and the shard's worker has counted the same operations as sound.

**What would fix it.** A rollback's record could name the shards that failed, which changes a stored type and the view. Or the counts could be kept for each shard, which puts thousands of numbers in a pulse. Neither was built.
Taking the larger of the two totals never counts twice, but it misses more when a gateway and a worker die together, which was E19.

**Test.** `a_shard_that_moved_after_a_rollback_is_not_counted_among_those_that_failed_in_it` in `crates/client/tests/core/readings.rs` is expected to fail.
