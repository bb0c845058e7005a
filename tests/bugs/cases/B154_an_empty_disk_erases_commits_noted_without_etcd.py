"""A start on an empty disk still erases a node's commits from the notes, if the refusal began without etcd.

Promise: recovery.md, Two histories: the refusal "also holds while a node is off, or etcd is down, empty or old".

Trigger: etcd and node 2 are of one history, and nodes 0 and 1 of another, which has the higher term. The nodes start without etcd, and refuse.
Node 2 runs for a while on an empty disk, and is switched off. etcd returns. Everything stops, and etcd starts empty, with nodes 0 and 1.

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
fleet.start()
scene.await_refusal()

fleet.kill(2)
if not CONTROL:
    shutil.rmtree(f"{fleet.dir}/2")
fleet.start(2)
time.sleep(6)
fleet.kill(2)
scene.etcd.start()
time.sleep(12)
fleet.kill()
scene.restart_etcd_empty()
fleet.start(0, 1)
value = settled(0, "GET", "key", seconds=15)
say("a write gives", settled(0, "SET", "other", 2, seconds=1))
finish(value == b"stray", f"node 2 has shown commits of another history, and a read gives {value}")
