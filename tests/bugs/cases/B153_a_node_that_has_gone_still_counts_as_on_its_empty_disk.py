"""A node that ran on an empty disk counts as still doing so once it is off, so an empty etcd ends the refusal.

Promise: recovery.md, Two histories: the refusal "also holds while a node is off, or etcd is down, empty or old".

Trigger: etcd and node 2 are of one history, and nodes 0 and 1 of another. Node 2 runs for a while on an empty disk, and is switched off.
Then etcd restarts empty, while nodes 0 and 1 keep running.

In the control node 2 keeps its disk.
"""

import shutil
import time

from rig.case import CONTROL, finish, say
from rig.client import settled
from rig.histories import Histories

scene = Histories(3)
fleet = scene.fleet
scene.go_on("confirmed")
scene.part("stray", starts=4)
scene.put_back_etcd("confirmed")
scene.etcd.start()
fleet.start()
scene.await_refusal()

# A coordinator that has had node 2's record would fill the empty etcd with it.
fleet.kill()
if not CONTROL:
    shutil.rmtree(f"{fleet.dir}/2")
fleet.start()
time.sleep(8)
fleet.kill(2)
time.sleep(5)
scene.restart_etcd_empty()
value = settled(0, "GET", "key", seconds=15)
say("a write gives", settled(0, "SET", "other", 2, seconds=1))
finish(value == b"stray", f"node 2 has shown commits of another history, and a read gives {value}")
