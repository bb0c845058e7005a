# B92. After a move, ioredis hears sharded messages twice

The independent check of real applications found it on 3dcb6e1e.

**How it shows.** After a shard moves, a stock cluster client hears every message of its sharded channels twice, for good.

Promise: P82 (a subscriber gets each message exactly once, or is disconnected), P85 (ioredis's Cluster works unmodified).

Trigger: SSUBSCRIBE through a cluster client, and then any move of a shard off a worker that keeps others. Here a drained node is given shards again. There is no fault.

The subscriber here does what ioredis does.

**Cause.** When a slot leaves a Redis node, that node ends the slot's sharded subscriptions and pushes `sunsubscribe`. Cluster clients rely on that: ioredis subscribes at the new owner, and never unsubscribes at the old. A worker here keeps the subscription (crates/gateway/src/pubsub.rs and topics.rs never look at the layout), and both workers deliver.

**Fix.** A worker ends a shard's sharded subscriptions when it leaves, and pushes `sunsubscribe`, as Valkey does. It does the same at once to a later subscription there, which Valkey would redirect.

**Test.** `B92_sharded_subscriber_hears_twice_after_a_move.py` in `tests/bugs/cases`. Also `a_worker_ends_the_sharded_subscriptions_of_a_shard_that_has_left`.
