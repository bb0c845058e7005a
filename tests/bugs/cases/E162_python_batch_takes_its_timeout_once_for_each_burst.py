"""In a stall, Python's `client.run` takes its calls' timeout once for every 300 or so of them: waits of 0.5 s take half a minute.

Promises: P234 (a wait gives up at its timeout plus 1.5 s), P236 (a deferred call ends as the plain call would).
Trigger: one thread serves 6,000 players with `defer()`, as the README shows, while commits stall. Every server answers throughout.

The control has 100 players.
"""

import os
import signal
import time
from collections.abc import Callable
from typing import Any

import tidemark
from rig.case import CONTROL, finish_timed, need, no_scene
from rig.client import PORT
from rig.cluster import Cluster

cluster = Cluster("c", "--shards", 4, "--workers", 1, "--lease-ms", 5000, "--max-loss-ms", 10000)
need(cluster.start(), "the cluster did not start")
coordinator, client = cluster.pids("coordinator")[0], tidemark.Client(f"redis://127.0.0.1:{PORT}")
sessions = [client.session() for _ in range(100 if CONTROL else 6000)]


def each(make: Callable[[int, Any], tidemark.Call]) -> tuple[float, list[Any]]:
    calls = [make(number, session.defer()) for number, session in enumerate(sessions)]
    began = time.time()
    client.run(calls)
    return time.time() - began, [call.result() for call in calls]


for _ in range(5):
    usual, _ = each(lambda number, it: it.incr(f"xp:{number}"))
if usual > 1:
    no_scene(f"a batch takes {usual:.1f} s with no stall")
os.kill(coordinator, signal.SIGSTOP)
each(lambda number, it: it.incr(f"xp:{number}"))
took, results = each(lambda _, it: it.wait_committed(0.5))
need(not all(results), "commits did not stall")
finish_timed(took > 4, f"{len(results)} deferred waits of 0.5 s took {took:.1f} s; {results.count(False)} timed out")
