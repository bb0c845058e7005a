"""`status` and `/health` speak for another cluster, whose coordinator has the address of one that has died. Sibling of A109.

Promise: a command "passes over any [node] that has another `name`" (operations.md). A shard's `committed` never goes down (P6),
and `/health` "is 200 while the whole cluster is healthy" (monitoring.md).

Trigger: a machine that ran a coordinator dies. The node of a cluster with another name and the same secrets, or none, moves to its address.

With --control it moves to another address.
"""

import time

from rig.case import CONTROL, finish_timed, forbid, need
from rig.client import address, monitor
from rig.cluster import Fleet, settle
from rig.servers import Etcd

ASKED = 30
live = Fleet("live", 4, {"lease_ms": 2000}, shards=8, etcd=[Etcd().start().url], name="live").start()
other = Fleet("other", 1, shards=3, name="other")
other.nodes[0]["address"] = address(20)
need(other.start().healthy(60) and live.healthy(60), "the clusters did not start")
live.lose(0)
other.stop()
other.nodes[0]["address"] = address(21 if CONTROL else 0)
need(other.start().healthy(60), "the other cluster did not move")
foreign = sum(len(live.status()["shards"]) == 3 for _ in range(ASKED))
forbid(foreign, f"of {ASKED} tries, status gave the other cluster's shards in {foreign}")

del live.nodes[0]
live.write_config()
settle(live)
failures = 0
for _ in range(ASKED):
    time.sleep(0.3)
    failures += monitor(1, "/health")[0] == 503 and live.healthy(0)
finish_timed(failures > ASKED / 3, f"with the config mended, /health wrongly failed in {failures} of {ASKED} tries")
