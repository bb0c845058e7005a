# Expected to fail: open bug D707.
"""With thousands of small shards, no log is ever long enough to be cut, so writes stop for good on a disk that is mostly garbage or free.

Promise: the least disk that works is "the data, plus 1.25 times the largest shard, plus 4 MiB for each worker and 64 KiB for each
copy", and three times the data plus 32 MiB a worker is enough (operations). P20 and P57.

Trigger: plain use. A node with 2,048 shards overwrites the same 20 MiB at 5 MB/s. Those rules ask for 156 and 124 MiB, and it has 164.

With --control it has 128 shards.
"""

import os
import shutil

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import durable, fast
from rig.cluster import Fleet
from rig.loads import Overwrites
from rig.processes import sh

fleet = Fleet("fleet", 1, shards=128 if CONTROL else 2048, workers=2)
disk = fleet.data_dir(0)
os.makedirs(disk)
sh(f"mount -t tmpfs -o size=164m tmpfs {disk}")
need(fleet.start().healthy(), "the cluster did not start")

writes = Overwrites(fast(), 20_000, 1000, 5e6)
until(lambda: writes.errors, 30)
writes.stop()
say(f"{writes.written_bytes >> 20} MiB were written, and then {len(writes.errors)} writes failed")
is_healthy = fleet.healthy(30)
replies = durable(0).many([("SET", f"key:{number}", "x" * 1000) for number in range(100)])
data = sum(shard["memory_bytes"] for shard in fleet.status()["shards"]) >> 20
finish_timed(
    not is_healthy or set(replies) != {"OK"},
    f"after 30 s of rest, with {data} MiB of data and {shutil.disk_usage(disk).free >> 20} MiB free, "
    f"{replies.count('OK')} of 100 overwrites work; {fleet.complaints()[:1]}",
)
