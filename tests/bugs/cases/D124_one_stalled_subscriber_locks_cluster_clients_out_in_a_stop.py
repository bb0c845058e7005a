"""In a clean stop, one subscriber that has stopped reading costs every other cluster client ten seconds of that worker's slots.

Promise: P48, "nothing that a client sends ... harms another client". CLUSTER SLOTS names an address that answers.
docs/operations.md says that at a restart "requests for the node's shards wait". Here they fail, while the gateways' ports serve them.

Trigger: SIGTERM to one of three nodes, with two copies, while a subscriber at its worker's port has 3 MB unread.

--control has no such subscriber.
"""

import time

import redis
from rig.case import CONTROL, finish_timed
from rig.client import CLUSTER_DURABLE, DURABLE, Client, address
from rig.cluster import start_fleet
from rig.slots import at, key_at, slots, workers

fleet = start_fleet(3, 12, etcd=True)
ranges, gateway = slots(0, CLUSTER_DURABLE), Client(DURABLE, address(0))
worker = workers(ranges)[2]
client, key = redis.RedisCluster(address(0), CLUSTER_DURABLE), key_at(ranges, worker)
client.incr(key)
if not CONTROL:
    subscriber = at(worker)
    subscriber("SUBSCRIBE", "lobby")
for _ in range(30):
    gateway("PUBLISH", "lobby", "x" * 100000)

fleet.running[2].terminate()
began = time.time()
time.sleep(0.6)
errors = []
while time.time() < began + 40:
    try:
        client.incr(key)
        break
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        errors.append(type(error).__name__)
finish_timed(
    bool(errors), f"another client reached the worker's slots {time.time() - began:.1f} s after the signal, and its calls raised {errors}"
)
