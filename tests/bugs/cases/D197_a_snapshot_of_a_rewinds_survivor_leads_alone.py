"""A rewind's lone survivor leads from a snapshot, and the cluster then stops over two histories.

Promise: with two copies, one old disk is refilled with no operator, and the cluster is `healthy` within 30 s (P17, P20).

Trigger: two of three machines are gone. The operator deletes them from the config, rewinds on the third, and takes a snapshot of it.
Replacements join, and confirm a write. After a power cut the survivor starts first, from that snapshot and its config, and then the others.
In the control the survivor's config does not go back with it.
"""

import shutil
import time

from rig.case import CONTROL, TMP, finish_timed, need
from rig.client import address, settled
from rig.cluster import Fleet, settle
from rig.disks import copy, put_back

fleet = Fleet("fleet", 3, {"lease_ms": 2000}, shards=6).start()
settle(fleet)
fleet.kill()
replacements = {node: {"address": address(node), "coordinator": False} for node in (0, 1)}
survivor = {2: {"address": address(2), "coordinator": True}}
for node in replacements:
    shutil.rmtree(f"{fleet.dir}/{node}")
fleet.nodes = survivor
fleet.write_config()
need(fleet.run("rewind", "--yes", "--from", fleet.data_dir(2))[0] == 0, "the rewind was refused")
copy(f"{fleet.dir}/2", f"{TMP}/snapshot")
fleet.nodes = survivor | replacements
settle(fleet.start())
need(settled(2, "SET", "key", "later") == "OK", "a write failed")
settle(fleet)
fleet.kill()

put_back(f"{TMP}/snapshot", f"{fleet.dir}/2")
if not CONTROL:
    fleet.nodes = survivor
fleet.start(2)
time.sleep(5)
fleet.nodes = survivor | replacements
is_healthy = fleet.start(0, 1).healthy(30)
complaints = fleet.complaints()
need(is_healthy or "another history" in str(complaints), f"it waits for something else: {complaints}")
finish_timed(not is_healthy, f"healthy: {is_healthy}; status says {complaints[:1]}")
