"""Once two dead machines have been replaced under new ids, losing one of a healthy three stops commits for 15 s, and not for under one.

Promise: P62, "any one machine can be lost ... and every shard commits meanwhile".

Trigger: two ordinary machine losses at any earlier times, each mended by adding a node (monitoring.md: "or add another") and deleting
the dead one from the config. `status` is healthy. Then a third machine is lost.

With --control each dead id is drained, which takes it out of the count.
"""

import time

from rig.case import CONTROL, finish_timed, need, until
from rig.client import address
from rig.cluster import Fleet
from rig.servers import Etcd
from rig.slots import key_on

fleet = Fleet("cluster", 3, shards=6, etcd=[Etcd().start().url]).start()


def commits():
    return fleet.client().many([["SET", key_on(shard, 6), 1] for shard in range(6)]) == ["OK"] * 6


need(fleet.healthy() and commits(), "the cluster did not start")
for dead in 0, 1:
    fleet.kill(dead)
    del fleet.nodes[dead]
    fleet.nodes[dead + 3] = {"address": address(dead + 3), "coordinator": True}
    fleet.start(dead + 3)
    time.sleep(7)
    if CONTROL:
        fleet.run("drain", dead, timeout=20)
    need(fleet.healthy() and commits(), "the new machine was not filled")
fleet.kill(2)
began = time.time()
until(commits, 40)
took = time.time() - began
finish_timed(took > 8, f"every shard committed again {took:.1f} s after one of three machines was lost")
