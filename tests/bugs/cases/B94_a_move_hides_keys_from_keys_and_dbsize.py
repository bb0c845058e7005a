"""Asking every master for KEYS or DBSIZE misses whole shards if they move meanwhile, even within a second.

Promise: "ask every master ... a move hides no key". P41: they cover every shard.

Trigger: a shard moves from a worker that has yet to be asked to one that has been, here by a drain. No fault.

--control leaves out the drain.
"""

import time

from rig.case import CONTROL, finish, no_scene
from rig.client import CLUSTER_DURABLE, DURABLE, Client, Err, address
from rig.cluster import start_fleet
from rig.slots import at, slots, workers

fleet = start_fleet(3, 128)
keys = {b"player:%d" % number for number in range(3000)}
Client(DURABLE, address(0)).many([("SET", key, 1) for key in keys])
*first, last = map(at, workers(slots(0, CLUSTER_DURABLE)))
began = time.time()
replies = [master.many([("KEYS", "*"), ("DBSIZE",)]) for master in first]
if not CONTROL and fleet.run("drain", 2)[0] != 0:
    no_scene("the drain failed")
replies.append(last.many([("KEYS", "*"), ("DBSIZE",)]))
if any(isinstance(found, Err) for found, _ in replies):
    finish(False, "KEYS was refused")
seen = {key for found, _ in replies for key in found}
finish(
    seen != keys,
    f"asked within {time.time() - began:.1f} s, the masters listed {len(seen)} of {len(keys)} keys, "
    f"and gave the sizes {[size for _, size in replies]}",
)
