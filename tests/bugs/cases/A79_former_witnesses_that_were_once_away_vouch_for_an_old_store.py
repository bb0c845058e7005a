"""With nine witnesses throughout, and a snapshot of a healthy cluster's machine, the whole cluster silently goes back.

Promises: P54, P17, P18, P1. One disk changes at a time, with `healthy` in between.

Trigger: fourteen machines, two copies, no etcd. Machine 0 is snapshotted while it runs. Four witnesses lose power, as on one rack.
Meanwhile a fifth's disk dies. All return, that one with a new disk. The cluster is healthy, and writes are confirmed. After a blackout,
machine 0 comes back from its snapshot, and it and those five start three seconds before the rest. With --control the fifth machine keeps
its disk.
"""

import shutil
import signal
import time

from rig.case import CONTROL, finish, say
from rig.machines import Blackout
from rig.processes import signal_all

NODES = 14
scene = Blackout(NODES, shards=14, copies=2).start()
scene.be_healthy("at first")
scene.write("old")
time.sleep(1)
others = [node for node in scene.witnesses() or sorted(range(NODES), key=lambda node: node * 40503 % 65536)[:9] if node]
away, replaced = others[:4], others[4]
signal_all(scene.processes(0), signal.SIGSTOP)
scene.snapshot(0)
signal_all(scene.processes(0), signal.SIGCONT)
time.sleep(1)

scene.switch_off(*away)
time.sleep(4)
scene.kill(replaced)
time.sleep(3)
if not CONTROL:
    shutil.rmtree(f"{scene.dir}/{replaced}")
scene.start(replaced, *away)
time.sleep(1)
scene.be_healthy("with the five back")
say(f"machines {away} were away, and then machine {replaced} too")

scene.confirm_and_black_out()
scene.put_back(0)
scene.start(0, replaced, *away)
time.sleep(3)
scene.start(*set(scene.nodes) - set(scene.running))
finish(*scene.lost_writes())
