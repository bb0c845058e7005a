# E128. `RedisCluster.publish()` always raises

The independent check of ports found it on 3dcb6e1e.

**How it shows.** `redis.RedisCluster(...).publish(channel, message)` always fails: "No way to dispatch this command to Redis Cluster".

Promise: redis-py's cluster client works unmodified. PUBLISH works at any worker.

Trigger: calling it, with default settings. No fault. The same call works on Valkey's cluster.

**Cause.** Redis-py learns from COMMAND how to route, and routes by the channel only if the command has the flag `pubsub`. `Entry::write_info` (gateway/src/catalog.rs) gives that flag to the three sharded commands, and not to PUBLISH.

**Fix.** `COMMAND` gives the `pubsub` flag to `PUBLISH` and to every kind of subscription, as Valkey does.

**Test.** `E128_redis_pys_cluster_client_cannot_publish.py` in `tests/bugs/cases`. Also `test_redis_py_publishes`.
