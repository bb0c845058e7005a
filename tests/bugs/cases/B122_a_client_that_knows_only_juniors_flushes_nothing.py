"""A cluster client that knows only junior masters sees an empty cluster, and its FLUSHALL is confirmed and removes nothing.

Promise: a move hides no key (P115), and a confirmed FLUSHALL has removed every earlier key (P42).

Trigger: default redis-py lists the slots of three nodes. A fourth joins, and the first three are restarted in turn while the client is idle.
It reconnects without listing the slots, and gets no MOVED. The control leaves out the restarts.
"""

import redis
from rig.case import CONTROL, finish, forbid, need, until
from rig.client import CLUSTER_DURABLE, address, answered, settled
from rig.cluster import settle, start_fleet

KEYS = 100
fleet = start_fleet(3, 8)
client = redis.RedisCluster(address(0), CLUSTER_DURABLE)
for number in range(KEYS):
    client.set(f"k{number}", number)
fleet.nodes[3] = {"address": address(3)}
fleet.write_config()
fleet.start(3)
need(until(lambda: fleet.shards_on(3), 60), "the new node got no shard")
settle(fleet)
for node in () if CONTROL else range(3):
    fleet.stop(node)
    fleet.start(node)
    settle(fleet)
need(until(lambda: all(fleet.shards_on(node) for node in range(4)), 90), "the shards did not come back")
settle(fleet)
need(all(client.get(f"k{number}") == b"%d" % number for number in range(KEYS)), "a key was not read")
seen = client.dbsize(target_nodes="primaries"), len(client.keys(target_nodes="primaries")), len(set(client.scan_iter()))
forbid(seen != (KEYS,) * 3, f"GET finds {KEYS} keys; DBSIZE, KEYS and SCAN find {seen}")
flushed, left = client.flushall(), answered(settled(0, "DBSIZE"))
finish(left, f"FLUSHALL gave {flushed}, and left {left}")
