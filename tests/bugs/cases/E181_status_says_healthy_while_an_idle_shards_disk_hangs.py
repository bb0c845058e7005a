"""Promise: `healthy` implies that a write commits through every gateway.

Trigger: three machines with one copy, and no client. The disk of node 2 hangs. The control leaves it alone.
"""

from rig.case import CONTROL, finish_timed, until
from rig.client import DURABLE, Client, address
from rig.cluster import Fleet, settle
from rig.disks import Disk
from rig.slots import keys_by_shard

SHARDS = 6
fleet = Fleet("fleet", 3, shards=SHARDS, copies=1, workers=1)
disk = Disk(fleet.dir + "/shards-of-2", 256)
fleet.nodes[2]["data_dir"] = disk.path
settle(fleet.start())
if not CONTROL:
    disk.freeze()
problems = until(lambda: fleet.status()["problems"], 20)
confirmed = Client(DURABLE, address(0), 60).many([("SET", key, "x") for key in keys_by_shard(SHARDS)]).count("OK")
finish_timed(not problems and confirmed < SHARDS, f"status had the problems {problems}; {confirmed} of {SHARDS} shards confirmed a write")
