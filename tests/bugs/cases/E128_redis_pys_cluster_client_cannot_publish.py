"""`redis.RedisCluster(...).publish(channel, message)` always fails: "No way to dispatch this command to Redis Cluster".

Promise: redis-py's cluster client works unmodified. PUBLISH works at any worker.

Trigger: calling it, with default settings. No fault. The same call works on Valkey's cluster.

--control calls `spublish`.
"""

import redis
from rig.case import CONTROL, finish_timed
from rig.client import CLUSTER_FAST, address
from rig.cluster import start_fleet

start_fleet(1, 12, workers=3)
client = redis.RedisCluster(address(0), CLUSTER_FAST)
try:
    reply = (client.spublish if CONTROL else client.publish)("lobby", "hello")
except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
    finish_timed(True, "publish raised: " + str(error).splitlines()[0])
finish_timed(False, f"it returned {reply}")
