"""In a healthy cluster of three that once lost a machine and got one with a new id, `drain` of any node waits for ever, and nothing says
why.

Promise: P53, "`drain` returns once the node holds nothing" (with three nodes, once it has only spare copies). `status`
says what is waited for. "Restart a node" begins with this step.

Trigger: two copies. A machine dies, is deleted from the config, and a node with a new id is added. The rewind's steps do that too. A
cluster of four that loses a machine is in the same state. Much later an operator drains a node in order to restart it.

With --control the new machine takes the dead one's id.
"""

import shutil
import time

from rig.case import CONTROL, finish_timed, need
from rig.client import address
from rig.cluster import Fleet
from rig.slots import key_on

fleet = Fleet("cluster", 3, shards=6).start()
need(fleet.healthy(), "the cluster did not start")
fleet.client().many([["SET", key_on(shard, 6), 1] for shard in range(6)])

fleet.kill(2)
shutil.rmtree(f"{fleet.dir}/2")
new = 2 if CONTROL else 3
del fleet.nodes[2]
fleet.nodes[new] = {"address": address(new)}
fleet.start(new)
time.sleep(8)
need(fleet.healthy(), "the new machine was not filled")
for node in (0, 1):
    fleet.stop(node)
    fleet.start(node)
    need(fleet.healthy(), f"node {node} did not come back with the new config")

code, output = fleet.run("drain", 1, timeout=40)
finish_timed(
    code is None,
    f"`drain 1` gives {output.splitlines()[-1]!r}, while status has healthy = {fleet.status()['healthy']} and the problems "
    f"{fleet.complaints()}",
)
