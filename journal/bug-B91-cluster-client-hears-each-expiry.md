# B91. A cluster client hears each expiry once for every worker

The independent check of real applications found it on 3dcb6e1e.

**How it shows.** A stock cluster client is told of each key's expiry once for every worker, and not once.

Promise: P83 (the event of an expiry comes exactly once), P85 (redis-py's RedisCluster works unmodified).

Trigger: RedisCluster(...).keyspace_notifications().subscribe_keyevent("expired"). There is no fault.

The subscriber here does what redis-py does.

**Cause.** In Redis Cluster a node announces only its own keys, so cluster clients subscribe at every master. Here each worker's gateway listens to all shards (crates/client-core/src/listener.rs), and passes on every event (crates/gateway/src/machine/messages.rs).

**Fix.** Among the workers, only the [senior](351-the-senior-master.md) passes expiries on. When that role moves, both workers close those subscribers' connections, since they cannot agree on the last event.

**Test.** `B91_cluster_client_hears_each_expiry_from_every_worker.py` in `tests/bugs/cases`. Also `the_masters_together_tell_of_an_expiry_once_and_count_a_subscriber_once`.

**Cost.** A client that subscribes to expiries at one worker alone hears all or none. In Redis Cluster it would hear a share.
