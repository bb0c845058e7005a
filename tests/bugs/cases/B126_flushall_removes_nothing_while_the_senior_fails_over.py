"""While the senior master fails over, default redis-py's FLUSHALL is confirmed by every master, and removes nothing.

Promise: a confirmed FLUSHALL has removed every earlier key (P42), and handing the senior's role over hides no key (P115).

Trigger: the senior's machine dies, and the client calls `flushall()` before its shards have moved. The juniors say OK and do nothing.
The client lists the slots again, and finds that every master has answered, the new senior included.

--control kills a junior instead.
"""

import redis
from rig.case import CONTROL, finish, need
from rig.client import CLUSTER_DURABLE, address, settled
from rig.cluster import start_fleet

KEYS, NODES = 50, 4
fleet = start_fleet(NODES, 8, etcd=True)
client = redis.RedisCluster(address(1), CLUSTER_DURABLE)
for number in range(KEYS):
    client.set(f"k{number}", number)
fleet.lose(3 if CONTROL else 0)
try:
    flushed = client.flushall()
except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
    finish(False, f"FLUSHALL was not confirmed: {error!r}")
left = settled(1, "DBSIZE")
need(isinstance(left, int), f"the keys cannot be counted: {left}")
finish(left, f"FLUSHALL gave {flushed}, and left {left} of {KEYS} keys")
