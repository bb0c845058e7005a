"""A dispute that the operator ends by putting disks back must not wait for a node that is off.

Promise: recovery.md, Two histories: to keep a node's history, put back the disks and the store that belong with it, and run
`accept lost-commits`.

Trigger: etcd and nodes 0 to 3 are of one history, and node 4 of another, which the operator chooses. Every node runs on that history's disk.
They stop, its etcd is put back too, and all but node 3 start.

In the control node 3 starts too.
"""

from rig.case import CONTROL, finish_timed, forbid
from rig.client import is_other, is_refused, settled
from rig.disputes import keep_the_stores_history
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
keep_the_stores_history(fleet)
value = settled(0, "GET", "key", seconds=35)
forbid(is_other(value, b"confirmed"), f"after the choice, a read gives {value}")
finish_timed(is_refused(value), f"after the choice, a read gives {value}: {fleet.complaints()}")
