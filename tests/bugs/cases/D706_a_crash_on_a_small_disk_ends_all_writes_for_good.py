"""After a crash, the shards copy the old shared log into their own files and fill the disk. From then on not even FLUSHALL works.

Promise: "Soon after faults end, with no operator, every shard serves" (P20), and a full disk "serves reads, and recovers" (P57). The
least disk that works is "the data, plus 1.25 times the largest shard, plus 4 MiB for each worker and 64 KiB for each copy" (operations).

Trigger: an ordinary fault. A node with one worker and the default 128 shards overwrites 20 MiB of data, and is healthy. Its disk has 40 MiB, where
that rule asks for 33. It is killed during the writes, and started again.
With --wide it has 1,024 shards, and 100 MiB. The manual recommends 94: three times the data, and 32 MiB for each worker.

With --control it is stopped cleanly.
"""

import os
import shutil
import sys
import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import call, fast
from rig.cluster import Fleet
from rig.loads import Overwrites
from rig.processes import sh

shards, disk_mib = (1024, 100) if "--wide" in sys.argv else (128, 40)
fleet = Fleet("fleet", 1, shards=shards, workers=1)
disk = fleet.data_dir(0)
os.makedirs(disk)
sh(f"mount -t tmpfs -o size={disk_mib}m tmpfs {disk}")
need(fleet.start().healthy(), "the cluster did not start")


def room():
    return shutil.disk_usage(disk).free >> 20, int(sh(f"du -sm {disk}/spool 2>/dev/null || true").split()[0])


writes = Overwrites(fast(), 20_000, 1000, 15e6)
time.sleep(8)
need(fleet.healthy() and not writes.errors, f"the disk did not take the writes: {writes.errors[:1]}")
until(lambda: (it := room())[0] < 0.8 * it[1], 15, 0.02)  # Much of the time it is.
say("{:.0f} MiB are free, and the shared logs take {:.0f}".format(*room()))
fleet.stop() if CONTROL else fleet.kill()
fleet.start()
is_healthy = fleet.healthy(30)
say("{:.0f} MiB are free, and the shared logs take {:.0f};".format(*room()), fleet.complaints()[:1])
replies = {command[0]: call(0, *command) for command in [("SET", "a", 1), ("DEL", "key:1"), ("FLUSHALL",)]}
finish_timed(not is_healthy or replies["SET"] != "OK", f"30 s after the start, healthy is {is_healthy}, and { {k: str(v)[:8] for k, v in replies.items()} }")
