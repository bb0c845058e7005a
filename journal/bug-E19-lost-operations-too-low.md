# E19. `lost_operations_total` is too low when a gateway or the leader dies

**How it showed.** A gateway and a worker died together. The shards that were left counted the operations that they undid, and `lost_operations_total` stayed at 0. Each new leader
also started from 0. Sessions were still told exactly what they lost.

**Cause.** Only gateways and native clients counted, and the leader kept the sum in memory.

**Fix.** Workers count too, also on a shard that is taken from them. For each rollback the leader believes the larger of the two counts, separately for the shards that stayed in service
and those that failed (`coordinator/lost.rs`). Workers repeat their whole counts for the last 16 rollbacks, and a new, optional entry in the store keeps them and the sum of the older ones. So a new leader neither misses a
count nor adds one twice. Reads on the durable port are not counted, since no rollback takes them back.

**What cannot be counted.** An operation is answered from memory, before any other process has heard of it. If its worker and its gateway both die before it is in a log, a run with that operation and a run without
it leave every other process and every disk the same. No count can tell them apart, unless each reply waits for another machine, which is what the session port exists to avoid. The same goes for
a count whose only holder dies in the second or so before it is stored. If one rollback takes a gateway, a dead worker's shards and a living worker's too, the two counts of the failed shards overlap by an amount that nobody knows, and the larger is a lower bound.

**Tests.** `lost_operations_are_counted_though_their_gateway_has_died_and_then_the_leader` in `crates/cli/tests/up.rs`, and `the_count_of_lost_operations_outlives_the_leader_and_the_workers_that_told_it`, in the leader.

**Cost.** A new message, a few bytes in a worker's pulse for each recent rollback that lost something, and a swap or two after it. The total now includes an operation whose reply was on its way at the
rollback, although its client sends it again and is told of no loss. A native client that lies about its count now spoils the total for good, and not just for one leader.

**An independent attempt to break it.** By reading, nothing is counted twice after a change of leader or a rewind, and what workers and the store keep is bounded. The changed tests ask for more than they did. One case was argued and not run: a client that hears of a rollback only after a sound shard has also moved takes that shard for a failed one, so its operations count twice.

A second attempt ran that case on a client alone. It is real, and was fixed as [E34](bug-E34-late-client-counts-twice.md).
