"""Promise: progress needs only that "every shard has a reachable copy, and the store and most of its witnesses work" (contract; P20).

Trigger: five nodes lie in three zones, as a, b, c, a, b. Zone b is lost, and the cluster serves. Twelve seconds later the disk of zone
c's node fails, and its processes run on. Nodes 0 and 3 have every shard and are most of the witnesses, but no shard takes a write again.
In the control zone c's node is killed too, which is a worse fault, and every shard serves.
"""

import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.cluster import confirmed_at
from rig.disks import Disk
from rig.machines import Machines

SHARDS = 6
fleet = Machines(5, members=(), zones="abcab", shards=SHARDS)
disk = Disk(f"{fleet.dir}/2", 300)
need(fleet.start().healthy(60), "the cluster did not start")


def serves(seconds):
    return until(lambda: confirmed_at(0, SHARDS) == SHARDS, seconds)


def fail_disk():
    disk.cut_power()
    if CONTROL:
        fleet.lose(2)


need(serves(20), "the cluster took no writes")
fleet.switch_off(1, 4)
for _ in range(12):
    need(serves(30), "the cluster did not outlast the first fault")
    time.sleep(1)
say(fleet.log("witnesses of the store are now")[-1:])
fail_disk()
time.sleep(2)
serves(35)
count = confirmed_at(0, SHARDS)
finish_timed(count < SHARDS, f"{count} of {SHARDS} shards confirm a write: {fleet.complaints()[:4]}")
