# Expected to fail: open bug E195.
"""Once a node has been added to the config, an older node ignores the note of its disk, and writes where that was mounted.

Promise: "A node waits rather than write to a bare mount point" (P155). A sibling of E193.

Trigger: a fourth node is added to a running cluster. At node 1's next start its disk is absent, along with its mount point.
In the control node 1 has restarted once since the other was added.
"""

import os

from rig.case import CONTROL, finish, need, until
from rig.client import address
from rig.cluster import Fleet, settle
from rig.processes import sh

fleet = Fleet("fleet", 3, shards=8)
point = f"{fleet.dir}/1"
sh(f"mkdir {point} && mount -t tmpfs tmpfs {point}")
need(fleet.start().healthy(60), "the cluster did not start")
del os.environ["TIDEMARK_INIT"]
fleet.nodes[3] = {"address": address(3)}
fleet.start(3)
need(until(lambda: fleet.shards_on(3), 60), "node 3 did not join")
settle(fleet)
if CONTROL:
    fleet.stop(1)
    settle(fleet.start(1))
fleet.stop(1)
sh(f"umount {point} && rmdir {point}")
fleet.start(1)
need(until(lambda: os.path.exists(point) or fleet.log("is not mounted"), 30), "node 1 did not start")
finish(os.path.exists(point), "node 1 wrote where its disk was" if os.path.exists(point) else "node 1 waits for its disk")
