"""A new machine that is given a removed node's id vouches for an old store, and the whole cluster silently goes back. Only one disk ever
fails.

Promises: P54, P17, P18, P1. operations.md, "Remove a node", allows an id to be used again.

Trigger: four machines, two copies, no zones and no etcd. They are stopped in turn, machine 0 is snapshotted, and they are started. Node
1 is drained and removed. A new machine is started with its id, and the cluster is healthy. Before `drain 1 --undo`, there is a blackout,
and machine 0 comes back from its snapshot. A node that is drained to have its disk changed is the same case.
With --late the new machine first starts after the blackout, so that no leader could have given it the record, and machines 2 and 3 start
five seconds after the others. With --control the new machine has a new id.
"""

import shutil
import time

from rig.case import CONTROL, finish, need, sys
from rig.client import address
from rig.machines import Blackout

IS_LATE, NEW = "--late" in sys.argv, 4 if CONTROL else 1
scene = Blackout(4, copies=2).start()
scene.be_healthy("at first")
scene.write("old")
scene.stop_in_turn()
scene.snapshot(0)
scene.start()
scene.be_healthy("after the stop")

need(scene.run("drain", 1)[0] == 0, "node 1 was not drained")
scene.stop(1)
del scene.nodes[1]
scene.write_config()
shutil.rmtree(f"{scene.dir}/1")
time.sleep(6)
scene.be_healthy("without node 1")
if not IS_LATE:
    scene.nodes[NEW] = {"address": address(NEW)}
    scene.start(NEW)
    time.sleep(2)
    scene.be_healthy("with the new machine")

scene.confirm_and_black_out()
scene.put_back(0)
scene.nodes[NEW] = {"address": address(NEW)}
if IS_LATE:
    scene.start(0, NEW)
    time.sleep(5)
    scene.start(2, 3)
else:
    scene.start(NEW, 2, 3)
    time.sleep(1)
    scene.start(0)
finish(*scene.lost_writes())
