"""A cluster that is stopped cleanly while its archive is away exits with 0 on every node, if its leader's node is the last to stop.

Promise: the contract, "A clean stop of the cluster archives its last commit, or exits with 1", with the manual's "Stop the nodes, in any
order and at any interval".

Trigger: three nodes confirm writes while the archive's directory is away. They are stopped in turn, the leader's ten seconds after the others.

With --control the leader's node is stopped at once after the others.
"""

import os
import time

from rig.archives import ARCHIVE, archiving
from rig.case import CONTROL, finish, need, say
from rig.cluster import Fleet
from rig.processes import tool
from rig.servers import Etcd

fleet = archiving(Fleet("fleet", 3, shards=3, archive=ARCHIVE, etcd=[Etcd().start().url]).start())
leader, nodes = fleet.status()["leader"], dict(fleet.running)
os.rename(ARCHIVE, ARCHIVE + "-away")
need(set(fleet.client().many([("SET", f"k{n}", 1) for n in range(100)])) == {"OK"}, "the writes were not confirmed")
time.sleep(2)
for node in nodes.keys() - {leader}:
    fleet.stop(node)
time.sleep(0 if CONTROL else 10)
fleet.stop(leader)
os.rename(ARCHIVE + "-away", ARCHIVE)
archived, codes = tool("changes", ARCHIVE)[1].count('"op":"set"'), [it.returncode for it in nodes.values()]
say("the last node's last words:", *fleet.node_log(leader)[-4:])
finish(archived < 100 and not any(codes), f"the nodes exited with {codes}, and the archive has {archived} of 100 confirmed writes")
