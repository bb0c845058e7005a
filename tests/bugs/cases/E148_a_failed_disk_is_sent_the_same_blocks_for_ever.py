"""Promise: with two copies, one bad disk delays nothing.

Trigger: of three nodes, one's disk begins to fail every write, and stays so. The other two then send it the same blocks again every two
seconds, even when no client writes anything. That grows to 8 MiB for each shard, or 350 MB/s with the default 128 shards. On gigabit
links it filled both sound nodes' links, and the cluster took 19 MB/s of writes instead of 50.

`--control` leaves the disk alone.
"""

import time
from pathlib import Path

from rig.case import CONTROL, finish_timed, no_scene, until
from rig.client import fast
from rig.disks import fleet_on_disks
from rig.loads import Overwrites, load_keys


def sent_bytes():
    return int(next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line).split(":")[1].split()[0])


fleet, disks = fleet_on_disks(3, 300, {"mirrors": False}, shards=64, copies=2)
load_keys(fast(), 5000, 5000)
if not CONTROL:
    disks[2].cut_power()
load = Overwrites(fast(), 5000, 5000, 25e6)
if not until(lambda: load.written_bytes > 400e6, 70):
    no_scene("this machine cannot carry the load")
load.stop()
time.sleep(10)
before = sent_bytes()
time.sleep(10)
rate = (sent_bytes() - before) / 10e6
finish_timed(rate > 20, f"from 10 to 20 s after the last write, the idle nodes sent each other {rate:.1f} MB/s")
