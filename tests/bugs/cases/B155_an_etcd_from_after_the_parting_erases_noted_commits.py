"""An old etcd from after the histories parted erases the commits of a node that is off, so an empty etcd ends the refusal.

Promise: recovery.md, Two histories: the refusal "also holds while a node is off, or etcd is down, empty or old".

Trigger: etcd and node 2 are of one history, and nodes 0 and 1 of another. The cluster refuses, and node 2 is switched off.
The rest restart with a snapshot of etcd from an earlier start of its history, and then with an empty etcd. No node's disk changes.

In the control etcd keeps its data at the first of those restarts.
"""

import time

from rig.case import CONTROL, finish, say
from rig.client import settled
from rig.histories import Histories

scene = Histories(3)
fleet = scene.fleet
scene.go_on("earlier", starts=4)
scene.go_on("confirmed")
scene.part("stray")
scene.put_back_etcd("confirmed")
scene.etcd.start()
fleet.start()
scene.await_refusal()

fleet.kill()
scene.etcd.kill()
if not CONTROL:
    scene.put_back_etcd("earlier")
scene.etcd.start()
fleet.start(0, 1)
time.sleep(8)
fleet.kill()
scene.restart_etcd_empty()
fleet.start(0, 1)
value = settled(0, "GET", "key", seconds=15)
say("a write gives", settled(0, "SET", "other", 2, seconds=1))
finish(value == b"stray", f"node 2 has shown commits of another history, and a read gives {value}")
