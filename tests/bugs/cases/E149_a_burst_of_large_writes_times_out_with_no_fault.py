"""Promise: "No shard can wait for disk before answering" (P9). `INDOUBT` is what a fault gives (P38). E75 is listed as fixed.

Trigger: no fault. One worker has a sound disk of 12 MB/s, its share of 200 MB/s among 16, as in E75. One pipeline on the fast port sets
400 values of 1 MB, each in its own shard. The control is E75's own burst, of 60.
"""

import os
import threading
import time

from rig.case import CONTROL, finish_timed, need
from rig.client import FAST, Client
from rig.cluster import Cluster
from rig.disks import disk_speed
from rig.slots import tag_for

COUNT, value = 60 if CONTROL else 400, os.urandom(1_000_000)
cluster = Cluster("a", "--shards", 400, "--workers", 1, "--lease-ms", 3000)
need(cluster.start(env=os.environ | disk_speed(write=12)) and cluster.healthy(60), "the cluster did not start")
commands, client, began = [("SET", tag_for(shard, 400), value) for shard in range(COUNT)], Client(FAST, timeout=90), time.time()
threading.Thread(target=lambda: [client.send(command) for command in commands], daemon=True).start()
replies = [client.read() for _ in commands]
failed = [reply.split()[0] for reply in replies if reply != "OK"]
finish_timed(
    bool(failed),
    f"{len(failed)} of {COUNT} writes failed {set(failed) or ''}, in {time.time() - began:.0f} s, "
    f"with {len(cluster.log('rolling back, because'))} rollbacks",
)
