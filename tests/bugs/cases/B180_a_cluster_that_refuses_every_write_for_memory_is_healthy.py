"""A cluster whose workers are all at `max_memory` calls itself healthy, and no metric has the limit.

Promise: `healthy` is true only when a write would commit through every gateway.
Trigger: every worker is filled until it answers OOM. The cluster is then restarted, and at last emptied.
"""

import re

from rig.case import finish, forbid, need, until
from rig.client import FAST, Client, is_refused, monitor
from rig.cluster import start_up

cluster = start_up("--max-memory", "64MiB")


def metric(name: str) -> list[float]:
    return [float(it) for it in re.findall(rf"^tidemark_{name}(?:{{.*}})? (\S+)$", monitor(0, "/metrics")[1], re.MULTILINE)]


def full_workers() -> int:
    return sum("is at its memory limit" in it and "`max_memory`" in it for it in cluster.status()["problems"])


def is_all_refused(client: Client, first: int) -> bool:
    return all(map(is_refused, client.many([("SET", f"save:{n}", "x" * 1000) for n in range(first, first + 500)])))


client = Client(FAST)
need(any(is_all_refused(client, first) for first in range(0, 200_000, 500)), "the cluster is not full")
need(client("SET", "more", 1).startswith("OOM"), "writes are refused, but not for memory")
forbid(not until(lambda: full_workers() == 2, 30), f"every write gets OOM, and the problems are {cluster.complaints()}")
forbid(cluster.status()["healthy"] or monitor(0, "/health")[0] == 200, "the full cluster is healthy")
need(until(lambda: len(metric("worker_memory_bytes")) == 2, 30), "the leader gives no metrics")
forbid(metric("healthy") != [0] or metric("worker_memory_full") != [1, 1], "the metrics do not say that it is full")
limits, used = metric("worker_memory_limit_bytes"), metric("worker_memory_bytes")
forbid(len(limits) != 2 or any(mine <= limit for mine, limit in zip(used, limits, strict=True)), f"the metrics give {used} of {limits}")

cluster.stop()
forbid(not cluster.start(), "a full cluster never says that it is ready")
forbid(not until(lambda: cluster.status()["healthy_but_for_memory"] and full_workers() == 2, 60), f"after a restart: {cluster.complaints()}")

need(Client(FAST)("FLUSHALL") == "OK", "the keys were not deleted")
finish(not until(lambda: cluster.status()["healthy"], 60), f"once room is made, the problems are {cluster.complaints()}")
