# Expected to fail: open bug D205.
"""The commits of a disk that has been replaced keep the cluster from serving, while that node is off.

Promise: recovery.md, Two histories: to keep a node's history, "put back the disks and the store that belong with it".

Trigger: etcd and nodes 0 to 3 are of one history, and node 4 of another, which the operator chooses. Every node runs on that history's disk.
They stop, its etcd is put back too, and all but node 3 start.

In the control node 3 starts too.
"""

from rig.case import CONTROL, finish_timed, need
from rig.client import settled
from rig.histories import Histories

scene = Histories(5)
fleet = scene.fleet
scene.go_on("confirmed")
scene.part("stray")
scene.etcd.start()
fleet.start()
scene.await_refusal()

fleet.kill()
scene.put_back_disks("confirmed")
fleet.start()
scene.await_refusal()
fleet.kill()
scene.etcd.kill()
scene.put_back_etcd("confirmed")
scene.etcd.start()
fleet.start(*(fleet.nodes if CONTROL else (0, 1, 2, 4)))
value = settled(0, "GET", "key", seconds=35)
is_blamed = "Node 3 has shown commits" in str(fleet.complaints())
need(is_blamed or value == b"confirmed", f"the cluster waits for something else: {fleet.complaints()}")
finish_timed(is_blamed, f"every disk and etcd are of one history, and a read gives {value}")
