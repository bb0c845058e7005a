"""Promise: `a copy keeps failing` appears for a disk that has been full, frozen or too slow for ten seconds. P44: large values are as small
ones.

Trigger: no fault. Five nodes have sound disks of 125 MB/s. One client overwrites one 17 MB value on the durable port, and each write
commits within a second. In half a minute the leader has condemned a copy on every node. It moves the copies to and fro, shuns every
node, and tells the operator to "mend the disk or add a node".

`--control` writes 15 MB instead.
"""

import os
import time

from rig.case import CONTROL, finish_timed, in_background, no_scene, until
from rig.client import durable
from rig.disks import fleet_on_disks

fleet, disks = fleet_on_disks(5, 300, shards=10, copies=2)
for disk in disks:
    disk.limit(bytes_per_s=125e6)
times = []


def overwrite():
    client, value = durable(0), os.urandom(15_000_000 if CONTROL else 17_000_000)
    for _ in range(1000):
        began = time.time()
        client("SET", "world", value)
        times.append(time.time() - began)


in_background(overwrite)


def condemned():
    return sorted({line.rsplit("node=", 1)[1] for line in fleet.log("a copy keeps failing")})


until(lambda: len(condemned()) == 5, 35, 1)
nodes = condemned()
if len(times) < 10 or max(times) > 3:
    no_scene("this machine cannot carry the load")
finish_timed(
    bool(nodes),
    f"copies were condemned on {len(nodes)} of 5 sound disks, and the slowest of {len(times)} writes took {max(times):.2f} s",
)
