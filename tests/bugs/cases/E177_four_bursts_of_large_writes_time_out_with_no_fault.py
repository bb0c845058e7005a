# Expected to fail: open bug E177.
"""Promise: `INDOUBT` is what a fault gives (P38), and a gateway fails a long pipeline only if it stops moving (P34). Sibling of E149.

Trigger: no fault. E149's worker has a sound disk of 12 MB/s. Four connections each pipeline 100 values of 1 MB, to 16 shards.
In the control one connection sends all 400, as in E149.
"""

import os
import time
from collections import Counter

from rig.case import CONTROL, finish_timed, in_background, need
from rig.client import FAST, Client
from rig.cluster import Cluster
from rig.disks import disk_speed
from rig.slots import tag_for

SHARDS = 16
COUNT, CONNECTIONS, value, replies = 400, 1 if CONTROL else 4, os.urandom(1_000_000), []
cluster = Cluster("a", "--shards", SHARDS, "--workers", 1, "--lease-ms", 3000)
need(cluster.start(env=os.environ | disk_speed(write=12)) and cluster.healthy(60), "the cluster did not start")
keys = [tag_for(shard % SHARDS, SHARDS) + str(shard) for shard in range(COUNT)]


def burst(share: list[str]) -> None:
    client = Client(FAST, timeout=90)
    in_background(lambda: [client.send(("SET", key, value)) for key in share])
    replies.extend([client.read() for _ in share])


began = time.time()
for thread in [in_background(lambda n=n: burst(keys[n::CONNECTIONS])) for n in range(CONNECTIONS)]:
    thread.join()
need(len(replies) == COUNT, "a connection broke")
failed = Counter(reply.split()[0] for reply in replies if reply != "OK")
finish_timed(
    bool(failed),
    f"{failed.total()} of {COUNT} writes failed {dict(failed) or ''}, in {time.time() - began:.0f} s, "
    f"with {len(cluster.log('rolling back, because'))} rollbacks",
)
