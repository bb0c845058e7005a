"""Promise: a machine that loses packets or cannot reach its copies is named by `status`, and its shards leave within about ten seconds.

Trigger: five machines with no etcd. Node 0, which has the only coordinator, loses every packet of over 1,400 bytes, under writes of 3 kB.
In the control node 4 does.
"""

import time

from rig.case import CONTROL, finish_timed, in_background, until
from rig.cluster import settle
from rig.machines import Machines
from rig.network import between
from rig.processes import sh
from rig.slots import keys_by_shard

SHARDS = 10
sh("ip link set lo mtu 1500")
machines, sick = Machines(5, members=(), shards=SHARDS, copies=2), 4 if CONTROL else 0
settle(machines.start())


def write(key, node):
    client = machines.client(node)
    while True:
        client("SET", key, "x" * 3000)
        time.sleep(0.2)


for key, shard in zip(keys_by_shard(SHARDS), machines.status()["shards"], strict=True):
    in_background(lambda key=key, node=shard["node"]: write(key, node))
between([sick], set(range(5)) - {sick}, "meta length > 1400 drop")
began = time.time()
is_out = until(lambda: machines.status().get("slow") == [sick] and not machines.shards_on(sick), 40, 1)
finish_timed(
    not is_out,
    f"{time.time() - began:.0f} s after node {sick} began to lose large packets, status has slow = {machines.status().get('slow')}, "
    f"and that node owns shards {machines.shards_on(sick)}",
)
