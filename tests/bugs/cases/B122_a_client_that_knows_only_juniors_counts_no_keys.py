"""GLIDE's cluster client counts no keys while it knows only junior masters.

Promise: a move hides no key (P41). A client with an old list gets the whole count or an error, and one with a new list gets the count.

Trigger: GLIDE lists the slots of three nodes. A fourth joins, and a second client on that host lists them too. The first three are
then restarted in turn. Periodic checks come every minute by default, and here every ten. The control leaves out the restarts.

--valkey shows the bug on Valkey.
"""

import asyncio
import contextlib
import sys
from typing import Any

import glide
from rig.case import CONTROL, finish, need, until
from rig.client import CLUSTER_DURABLE, Client, address, answered, ask, settled
from rig.cluster import settle, start_fleet
from rig.servers import redis_cluster, redis_server

glide.Logger.set_logger_config(glide.LogLevel.OFF)
KEYS = [f"{{{tag}}}{number}" for tag in "abcd" for number in range(25)]


class Tidemark:
    seed = address(0), CLUSTER_DURABLE

    def __init__(self) -> None:
        self.fleet = start_fleet(3, 8)

    def add_master(self) -> None:
        self.fleet.nodes[3] = {"address": address(3)}
        self.fleet.write_config()
        self.fleet.start(3)
        self.settle()

    def restart(self, node: int) -> None:
        self.fleet.stop(node)
        self.fleet.start(node)
        settle(self.fleet)

    def settle(self) -> None:
        need(until(lambda: all(self.fleet.shards_on(node) for node in range(4)), 90), "a node has no shard")
        settle(self.fleet)

    def count(self) -> Any:
        return answered(settled(0, "DBSIZE"))


class Valkey:
    ports = range(7000, 7004)
    seed = "127.0.0.1", ports[0]

    def __init__(self) -> None:
        redis_cluster(list(self.ports[:3]), "valkey-server")

    def start(self, node: int) -> Client:
        return redis_server(self.ports[node], "--cluster-enabled", "yes", program="valkey-server")

    def add_master(self) -> None:
        target, source = self.start(3), Client(self.ports[0])
        target("CLUSTER", "MEET", *self.seed)
        self.settle()
        slot, target_id = source("CLUSTER", "KEYSLOT", "b"), target("CLUSTER", "MYID")
        target("CLUSTER", "SETSLOT", slot, "IMPORTING", source("CLUSTER", "MYID"))
        source("CLUSTER", "SETSLOT", slot, "MIGRATING", target_id)
        keys = source("CLUSTER", "GETKEYSINSLOT", slot, len(KEYS))
        need(source("MIGRATE", "127.0.0.1", self.ports[3], "", 0, 5000, "KEYS", *keys) == "OK", "the keys did not move")
        for port in reversed(self.ports):
            ask("CLUSTER", "SETSLOT", slot, "NODE", target_id, port=port)

    def restart(self, node: int) -> None:
        ask("SHUTDOWN", "SAVE", port=self.ports[node])
        self.start(node)
        self.settle()

    def settle(self) -> None:
        def is_settled(port: int) -> bool:
            info = str(ask("CLUSTER", "INFO", port=port))
            return "cluster_state:ok" in info and "cluster_known_nodes:4" in info

        need(until(lambda: all(map(is_settled, self.ports)), 30), "the masters did not meet")

    def count(self) -> Any:
        return sum(ask("DBSIZE", port=port) for port in self.ports)


async def connect(seed: tuple[str, int]) -> glide.GlideClusterClient:
    checks = glide.PeriodicChecksManualInterval(600)
    settings = glide.GlideClusterClientConfiguration([glide.NodeAddress(*seed)], request_timeout=5000, periodic_checks=checks)
    return await glide.GlideClusterClient.create(settings)


async def main() -> None:
    cluster = Valkey() if "--valkey" in sys.argv else Tidemark()
    first = await connect(cluster.seed)
    need([await first.set(key, "1") for key in KEYS] == ["OK"] * len(KEYS), "the keys were not set")
    cluster.add_master()
    second = await connect(cluster.seed)
    for node in () if CONTROL else range(3):
        cluster.restart(node)
    cluster.settle()
    counts = {"the whole cluster": cluster.count(), "the second client": await second.dbsize()}
    with contextlib.suppress(glide.RequestError):
        counts["the first client"] = await first.dbsize()
    finish(set(counts.values()) != {len(KEYS)}, f"there are {len(KEYS)} keys, and the counts are {counts}")


asyncio.run(main())
