"""Promise: `healthy` implies that a write commits through every gateway.

Trigger: four machines, and no client. The path between nodes 1 and 2 loses every packet of over 1,400 bytes, or with --cut every packet.
Both still reach the leader. `status`, `/health` and `tidemark_healthy` are read, and then each gateway is sent a write for each shard.

The control loses no packet.
"""

from sys import argv

from rig.case import CONTROL, finish_timed, need, until
from rig.client import DURABLE, Client, address, monitor
from rig.cluster import Fleet, settle
from rig.network import between, heal
from rig.processes import sh
from rig.slots import keys_by_shard

NODES, SHARDS = 4, 8
sh("ip link set lo mtu 1500")
fleet = Fleet("fleet", NODES, shards=SHARDS, copies=2, workers=1)
settle(fleet.start())
if not CONTROL:
    between([1], [2], f"meta length > {0 if '--cut' in argv else 1400} drop")


def claims() -> list[bool]:
    return [fleet.status()["healthy"], monitor(3, "/health")[0] == 200, "tidemark_healthy 1" in monitor(0, "/metrics")[1]]


is_denied = until(lambda: not any(claims()), 20)
problems = fleet.status()["problems"]
writes = [("SET", key, "x" * 4000) for key in keys_by_shard(SHARDS)]
confirmed = [Client(DURABLE, address(node), 60).many(writes).count("OK") for node in range(NODES)]
heal()
need(fleet.healthy(60), "the cluster did not become healthy again")
finish_timed(not is_denied and min(confirmed) < SHARDS, f"status had the problems {problems}; the gateways confirmed {confirmed} writes")
