"""Promise: `status` names each problem, and each message appears for its stated cause.

Trigger: four nodes with two copies. Another program fills node 3's disk, so its copies go to the other three, and the cluster is
healthy. Then node 2 dies for good. Only node 3 could take its copies, and they keep failing there. For 30 s `status` says only "node 2
is down": never that node 3 has failed, nor "mend the disk or add a node". In the control node 3 has room, and the cluster heals.
"""

import os
import time

from rig.case import CONTROL, finish_timed, need, until
from rig.client import DURABLE, Client, address
from rig.cluster import Fleet
from rig.disks import small_disk, take_all_room
from rig.servers import Etcd

fleet = Fleet("fleet", 4, None, shards=4, copies=2, etcd=[Etcd().start().url])
disk = fleet.dir + "/3"
small_disk(disk, 512)
fleet.start()
need(fleet.healthy(60), "the cluster did not start")
if not CONTROL:
    take_all_room(disk + "/filler")
client = Client(DURABLE, address(0))
for n in range(400):
    client("SET", f"k{n}", os.urandom(200_000))
time.sleep(15)
fleet.healthy(20)
fleet.kill(2)
time.sleep(8)


def told():
    return [line.strip() for line in fleet.run("status")[1].splitlines() if line.lstrip().startswith("!")]


def is_fair():
    lines = told()
    return not any("shard" in it for it in lines) or any(
        "node 3" in it and "about to move" not in it for it in lines
    )  # such a move comes and goes


is_hidden = not until(is_fair, 22, 0.5)
finish_timed(is_hidden, f"node 3's disk {'has room' if CONTROL else 'is full'}, and status says {told()}")
