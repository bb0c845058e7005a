"""A healthy cluster of three running machines stops altogether when one is lost, if one of the others is draining and a fourth died
earlier.

Promise: P62, "With three machines, two copies and etcd, any one machine can be lost ... and every shard commits meanwhile". P20.

Trigger: a machine has died, and a node with a new id has been added, as the guide to monitoring offers. Later an operator drains a
node, which keeps running. `status` says `healthy`. Then one other machine is lost.

With --control the new machine takes the dead one's id.
"""

import shutil
import time

from rig.case import CONTROL, finish_timed, need, until
from rig.client import address
from rig.cluster import Fleet
from rig.servers import Etcd
from rig.slots import key_on

SHARDS = 6
fleet = Fleet("cluster", 3, shards=SHARDS, etcd=[Etcd().start().url]).start()


def commits():
    return fleet.client(0).many([["SET", key_on(shard, SHARDS), 1] for shard in range(SHARDS)]) == ["OK"] * SHARDS


need(fleet.healthy() and commits(), "the cluster did not start")

fleet.kill(2)
shutil.rmtree(f"{fleet.dir}/2")
new = 2 if CONTROL else 3
del fleet.nodes[2]
fleet.nodes[new] = {"address": address(new), "coordinator": False}
fleet.start(new)
time.sleep(8)
need(fleet.healthy(), "the new machine was not filled")

fleet.run("drain", 1, timeout=5)
need(fleet.healthy() and commits(), "the cluster is not healthy with node 1 drained")
fleet.kill(new)
goes_on = until(commits, 35)
finish_timed(
    not goes_on,
    "with two of three machines running, "
    + ("every shard commits" if goes_on else f"nothing has committed for 35 s: {fleet.complaints()[-1][:110]}"),
)
