# E34. `lost_operations_total` could count an operation twice

**How it showed.** It came with the fix for [E19](bug-E19-lost-operations-too-low.md), and an independent check of that fix found it. A client hears of a rollback only after a shard that stayed in service has also moved, or has failed in a later rollback. Its lost operations on that shard were then counted twice.
Only the metric was wrong. Sessions were told exactly what they lost.

**Cause.** The leader adds the counts for sound shards to those for failed ones. A client took a shard for failed if its tenure had changed since the last view that it saw, and the shard's worker had counted the same operations as sound.
By reading, a worker that heard late guessed in the same way.

**Fix.** A rollback's record names the shards that failed, as runs of ids. Clients and workers both go by that, so they agree however late either hears.

**Tests.** `a_shard_that_moved_after_a_rollback_is_not_counted_among_those_that_failed_in_it` in `crates/client/tests/core/readings.rs` failed before the fix. The test after it shows that failed shards still count as such.
In the leader's tests, `a_rollback_names_the_shards_that_failed_and_no_others`, and `a_stored_rollback_names_its_failed_shards_unless_an_earlier_release_wrote_it`. A worker that hears late has no test of its own.

**Cost.** The view has changed, so the protocol is now 7. Each rollback's record grows by a byte, and two to six more for each run of failed shards. The store's format stays, since the runs come last in the entry, and an entry without them names no shard.

**Not chosen.** Counts for each shard would put thousands of numbers in a pulse. Taking the larger of the two totals never counts twice, but it misses more when a gateway and a worker die together, which was E19.

**An independent attempt.** A check paused a gateway through a rollback and a drain, a second failure or a paused worker. The metric equalled what sessions were told in eight rounds of eight.
Stores of earlier builds with up to 69 rollbacks, embedded and in etcd, gave all 120 tokens the same verdict after the upgrade.
