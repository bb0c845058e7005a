"""A clean restart of the coordinator's node leaves a serving cluster waiting for nodes that were stopped long before.

Promises: the contract's "Progress", and operations.md, "Restart a node". Most nodes, and every witness, run on their own disks.

Trigger: nine machines in three zones, with two copies and no etcd. Four are stopped cleanly, one at a time, and the other five serve
every shard. The coordinator's node is then stopped cleanly and started again. With --control it is killed instead.
"""

import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.cluster import confirmed_at, settle
from rig.machines import Machines

SHARDS = 6
machines = Machines(9, members=(), zones=[0, 1, 2] * 3, shards=SHARDS, copies=2).start()
settle(machines)


def all_serve() -> bool:
    return confirmed_at(1, SHARDS) == SHARDS


for node in 8, 7, 5, 2:
    machines.stop(node)
    time.sleep(2)
    need(until(all_serve, 60), f"the cluster did not go on without node {node}")
if CONTROL:
    machines.lose(0)
else:
    machines.stop(0)
machines.start(0)
began = time.time()
serves = until(all_serve, 30)
say(*[line.split("INFO")[1] for line in machines.log("witnesses of the store are now")[-3:]])
waits = [it for it in machines.complaints() if "waits for witnesses" in it]
need(serves or waits, f"it does not serve, for another reason: {machines.complaints()}")
finish_timed(not serves, f"{time.time() - began:.0f} s after the restart, " + ("every shard serves" if serves else waits[0]))
