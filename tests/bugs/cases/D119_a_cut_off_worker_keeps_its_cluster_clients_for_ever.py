"""Cluster clients cannot use a cut-off machine's slots for as long as the cut lasts, though those serve elsewhere within a second.

Promise: P62, "any one machine can be lost or cut off ... and every shard commits meanwhile". The cluster clients work
unmodified. CLUSTER SLOTS names the worker that answers each slot.

Trigger: one of three machines is cut off from the other two, and clients still reach it. Default settings.

--control kills the machine instead, and so leaves out only that it can still be reached.
"""

import time

import redis
from rig.case import CONTROL, finish_timed, need, until
from rig.client import CLUSTER_DURABLE, DURABLE, Client, address
from rig.cluster import start_fleet
from rig.network import cut
from rig.slots import at, key_at, owner, slots, workers

SECONDS = 40
fleet = start_fleet(3, 12, etcd=True)
ranges = slots(0, CLUSTER_DURABLE)
victim = workers(ranges)[1]
key = key_at(ranges, victim)
client = redis.RedisCluster(address(0), CLUSTER_DURABLE)
client.incr(key)
if CONTROL:
    fleet.kill(1)
else:
    cut([1], [0, 2])
began = time.time()
need(
    until(
        lambda: (
            owner(slots(0, CLUSTER_DURABLE) + [(0, 16383, victim)], key) != victim
            and isinstance(Client(DURABLE, address(0))("INCR", key), int)
        ),
        20,
    ),
    "the shard did not fail over",
)
served, errors = time.time() - began, []
while time.time() < began + served + SECONDS:
    try:
        client.incr(key)
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        errors.append(str(error))
        time.sleep(0.1)
    else:
        finish_timed(
            False,
            f"the shard served elsewhere after {served:.1f} s, "
            f"and RedisCluster reached it after {time.time() - began:.1f} s and {len(errors)} errors",
        )
state = at(victim)("CLUSTER", "INFO").split()[0].decode()
finish_timed(
    True,
    f"the shard served elsewhere after {served:.1f} s, "
    f"but all {len(errors)} calls of RedisCluster in the next {SECONDS} s failed ({errors[-1][:7]}); the cut-off worker says {state}",
)
