# Expected to fail: open bug E927.
"""A cluster that is stopped before it has read its archive exits with 0, though that lacks the last run's commits.

Promise: the contract, "A clean stop of the cluster archives its last commit, or exits with 1".

Trigger: a node confirms writes while the archive's directory is away, and its stop fails. It is started and stopped again.

With --control the directory is back for that.
"""

import os
import time

from rig.archives import ARCHIVE, archiving
from rig.case import CONTROL, finish, need
from rig.cluster import Fleet
from rig.processes import tool

fleet = archiving(Fleet("fleet", 1, shards=2, archive=ARCHIVE).start())
os.rename(ARCHIVE, ARCHIVE + "-away")
need(set(fleet.client().many([("SET", f"k{n}", 1) for n in range(100)])) == {"OK"}, "the writes were not confirmed")
fleet.stop()
if CONTROL:
    os.rename(ARCHIVE + "-away", ARCHIVE)
node = fleet.start().running[0]
time.sleep(4)
fleet.stop()
if not CONTROL:
    os.rename(ARCHIVE + "-away", ARCHIVE)
archived = tool("changes", ARCHIVE)[1].count('"op":"set"')
finish(archived < 100 and node.returncode == 0, f"the node exited with {node.returncode}, and the archive has {archived} of 100 writes")
