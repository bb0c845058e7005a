"""While the senior master fails over, default redis-py's DBSIZE finds no keys, and gives no error.

Promise: handing the senior's role over hides no key (P115).

Trigger: the senior's machine dies, and the client counts the keys at every master before its shards have moved.

--control kills a junior instead.
"""

import redis
from rig.case import CONTROL, finish
from rig.client import CLUSTER_DURABLE, address
from rig.cluster import start_fleet

KEYS = 50
fleet = start_fleet(4, 8, etcd=True)
client = redis.RedisCluster(address(1), CLUSTER_DURABLE)
for number in range(KEYS):
    client.set(f"k{number}", number)
fleet.lose(3 if CONTROL else 0)
try:
    count = client.dbsize(target_nodes="primaries")
except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
    finish(False, f"DBSIZE failed: {error!r}")
finish(count < KEYS, f"DBSIZE found {count} of {KEYS} keys")
