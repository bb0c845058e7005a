"""Two machines are restored from their snapshots at different times, with `healthy` in between, and the whole cluster silently goes back.

Promises: P54, P17, P18, P1 (contract.md: "a disk may also come back empty, old or damaged, if the cluster has been `healthy` since the
last one did").

Trigger: four machines in three zones, two copies, no etcd. They are stopped in turn, snapshotted, and started. Machine 1 is restored
from its snapshot, and the cluster becomes healthy. Writes are confirmed. After a blackout, machine 0 is restored from its snapshot.
With --damaged, machine 1 keeps its disk, but the files `record.*` on it are damaged. With --control it is only restarted.
"""

import glob
import time

from rig.case import CONTROL, finish, no_scene, sys
from rig.machines import Blackout

scene = Blackout(4, zones="aabc", copies=2).start()
scene.be_healthy("at first")
scene.write("old")
scene.stop_in_turn()
scene.snapshot(0)
scene.snapshot(1)
scene.start()
scene.be_healthy("after the stop")
time.sleep(1)

scene.kill(1)
if CONTROL:
    pass
elif "--damaged" in sys.argv:
    for path in glob.glob(f"{scene.dir}/1/node-1/record.*") or no_scene("node 1 has no record"):
        with open(path, "r+b") as file:
            file.write(b"\xff" * 512)
else:
    scene.put_back(1)
time.sleep(2)
scene.start(1)
time.sleep(1)
scene.be_healthy("with machine 1 back")

scene.confirm_and_black_out()
scene.put_back(0)
scene.start(1, 2, 3)
time.sleep(1)
scene.start(0)
finish(*scene.lost_writes())
