"""Promise: "With two copies, an old, empty or damaged disk is refilled with no operator" (P152), if the cluster has been `healthy` since
the last one failed.

Trigger: of three nodes, node 2 dies. It is deleted from the config, and node 3 is added. The others restart with that config, and the
cluster is `healthy`. After a later blackout node 1's disk is empty. Nothing serves again, since the coordinator waits for node 2.
In the control the new machine takes node 2's id.
"""

import shutil
import time

from rig.case import CONTROL, finish_timed, need
from rig.client import address
from rig.cluster import Fleet, confirmed_at, settle

SHARDS = 6
fleet = Fleet("f", 3, shards=SHARDS).start()
settle(fleet)
fleet.lose(2)
shutil.rmtree(f"{fleet.dir}/2")
del fleet.nodes[2]
new = 2 if CONTROL else 3
fleet.nodes[new] = {"address": address(new)}
fleet.start(new)
time.sleep(8)
for node in 0, 1:
    settle(fleet)
    fleet.stop(node)
    fleet.start(node)
settle(fleet)
need(confirmed_at(0, SHARDS) == SHARDS, "the cluster took no writes")
fleet.kill()
shutil.rmtree(f"{fleet.dir}/1")
is_healthy = fleet.start().healthy(35)
finish_timed(not is_healthy, f"with every node of the config running, healthy is {is_healthy}: {fleet.complaints()}")
