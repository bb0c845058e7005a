"""Once a founder has left the config, a node ignores the note of its disk, and writes where that was mounted. A sibling of D190.

Promise: "A node waits rather than write to a bare mount point" (P155).

Trigger: three nodes are founded with `founders` and `copies` left to their defaults. Node 2 is drained and taken out of the config. At the
next start node 1's disk is absent, along with its mount point. In the control the config has `founders = 3`.
"""

import os

from rig.case import CONTROL, finish, need, until
from rig.cluster import Fleet
from rig.processes import sh

fleet = Fleet("fleet", 3, shards=6, founders=3 if CONTROL else None)
point = f"{fleet.dir}/1"
sh(f"mkdir {point} && mount -t tmpfs tmpfs {point}")
need(fleet.start().healthy(60), "the cluster did not start")
need(fleet.run("drain", 2)[0] == 0, "node 2 was not drained")
fleet.stop(2)
del fleet.nodes[2]
fleet.stop()
sh(f"umount {point} && rmdir {point}")
del os.environ["TIDEMARK_INIT"]
fleet.start()
need(until(lambda: os.path.exists(point) or fleet.log("is not mounted"), 30), "node 1 did not start")
finish(os.path.exists(point), "node 1 wrote where its disk was" if os.path.exists(point) else "node 1 waits for its disk")
