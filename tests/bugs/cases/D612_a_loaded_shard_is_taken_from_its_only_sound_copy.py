# Expected to fail: open bug D612.
"""A lost machine's copies are made again "at once for a shard that is left with one" (design, Where copies go), and such a shard "serves
again" (contract, What each failure costs).

Five nodes have little data, so there are no followers. Node 3's disk hangs, and four seconds later node 4 is lost. A shard that had its
copies on both is in memory on its third, and needs only a new copy on a sound node. It gets none for five seconds, and after four its load
is called slow, so it is given to node 3, which has eight seconds to fail in. The case allows eight seconds in all.

In the control node 3 is lost outright, together with node 4, which is the worse fault.
"""

import time

from rig.case import CONTROL, finish_timed, in_background, need
from rig.client import durable, is_refused
from rig.disks import fleet_on_disks
from rig.servers import Etcd
from rig.slots import keys_by_shard

SHARDS, NODES, BAD_DISK, LOST = 16, 5, 3, 4
fleet, disks = fleet_on_disks(NODES, 100, shards=SHARDS, etcd=[Etcd().start().url])
confirmed_at = {key: [time.time()] for key in keys_by_shard(SHARDS)}


def write(key: str) -> None:
    client = durable(0)
    while True:
        if not is_refused(client("INCR", key)):
            confirmed_at[key].append(time.time())
        time.sleep(0.05)


need(any({BAD_DISK, LOST} < set(it["copies"]) for it in fleet.status()["shards"]), "no shard has both copies")
for key in confirmed_at:
    in_background(lambda key=key: write(key))
if not CONTROL:
    disks[BAD_DISK].freeze()
time.sleep(4)
for node in [LOST, BAD_DISK] if CONTROL else [LOST]:
    fleet.lose(node)
time.sleep(16)
gaps = [round(max(later - earlier for earlier, later in zip(times, [*times[1:], time.time()])), 1) for times in confirmed_at.values()]
finish_timed(max(gaps) > 8, f"the longest time without a confirmed write, on each shard: {gaps}")
