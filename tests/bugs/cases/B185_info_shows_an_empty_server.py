"""`INFO` has no keys, memory or clients, so Redis's tools show an empty server.

Promise: a figure is true, or it is left out (monitoring.md). The masters' figures add up to the cluster's.
Trigger: plain use, as by redis_exporter or `redis-cli --stat`.
"""

from rig.case import finish, finish_timed, need, until
from rig.client import CLUSTER_FAST, DURABLE, FAST, PORT, Client, address
from rig.cluster import start_up

LIMIT = 256 << 20
start_up("--max-memory", "256MiB")
writer = Client(DURABLE)
writes = [("SET", f"gold:{i}", "x" * 1000, *(("EX", 3600) if i < 200 else ())) for i in range(500)]
need(writer.many([*writes, ("SELECT", 3), ("SET", "a", 1)]) == ["OK"] * 502, "the keys were not written")


def info(client: Client) -> dict[str, str]:
    return dict(line.split(":", 1) for line in client("INFO", "all").decode().splitlines() if ":" in line)


def totals(clients: list[Client]) -> dict[str, int]:
    sums = {"keys": 0, "expires": 0, "other": 0, "maxmemory": 0, "used_memory": 0}
    for fields in map(info, clients):
        keys, expires = (int(it.split("=")[1]) for it in fields.get("db0", "keys=0,expires=0").split(","))
        own = {"keys": keys, "expires": expires, "other": int(fields.get("db3") == "keys=1,expires=0")}
        sums = {name: total + own.get(name, int(fields.get(name, 0))) for name, total in sums.items()}
    return sums


def is_true(sums: dict[str, int]) -> bool:
    return [sums[it] for it in ("keys", "expires", "other", "maxmemory")] == [500, 200, 1, LIMIT] and 500_000 < sums["used_memory"] < LIMIT


first = info(writer)
if "total_commands_processed" not in first:
    finish(True, f"INFO has only {sorted(first)}")
others = [Client(FAST) for _ in range(3)]
need([it.many([("GET", "gold:1")] * 10 + [("PING",)])[-1] for it in others] == ["PONG"] * 3, "the reads failed")
second = info(writer)
grown = [int(second[it]) - int(first[it]) for it in ("total_connections_received", "total_commands_processed")]
if grown != [3, 34] or int(second["connected_clients"]) < 4 or "uptime_in_seconds" not in second:
    finish(True, f"after 3 connections and 34 commands, the counts grew by {grown}: {second}")

masters = {(it[2][0].decode(), it[2][1]) for it in Client(CLUSTER_FAST, address(0))("CLUSTER", "SLOTS")}
need(len(masters) == 2, f"the masters are {masters}")
askers = {f"port {port}": [Client(port)] for port in (PORT, FAST, DURABLE, CLUSTER_FAST)}
askers["the masters"] = [Client(port, host) for host, port in masters]
for name, clients in askers.items():
    if not until(lambda clients=clients: is_true(totals(clients)), 30):
        finish_timed(True, f"with 500 keys, 200 of which expire, {name} gave {totals(clients)}")
finish_timed(False, "every port gives the cluster's figures, and the masters add up to them")
