"""Promise: after `rewind`, "Start every node". "The command checks the logs on its own machine, and the other nodes check theirs as they
start" (docs/recovery.md, Rewind; P61). The listed steps end each wait.

Trigger: the guide's own steps, on three machines with one copy, 128 shards, 600 MB of data and sound disks that read 125 MB/s. `rewind`
sees only its own machine's disk. The other nodes then read their logs over and over, and no coordinator ever leads. In the control
`rewind` can see every disk, as in the project's tests. `--fast-disk` leaves the disks at their own speed.
"""

import os
import time
from pathlib import Path

from rig.case import CONTROL, finish_timed, need, say, sys, until
from rig.client import durable
from rig.cluster import Fleet
from rig.disks import disk_speed
from rig.servers import Etcd

MB, NODES, COPIES = 600, 3, 1
settings = {"copies": COPIES, "shards": 128, **({} if "--no-etcd" in sys.argv else {"etcd": [Etcd().start().url]})}
fleet = Fleet("f", NODES, **settings).start()
need(fleet.healthy(60), "the cluster did not start")
client, value = durable(0), os.urandom(100_000)
for batch in range(MB // 2):
    need(until(lambda: client.many([("SET", f"k{batch}:{n}", value) for n in range(20)]) == ["OK"] * 20, 20), "a write failed")
fleet.stop()
others = [f"{fleet.dir}/{node}" for node in range(1, NODES) if not CONTROL]  # on real machines, node 0 cannot see these disks
for place in others:
    os.rename(place, place + ".away")
code, words = fleet.run("rewind", "--yes")
need(code == 0, words)
say(words.splitlines()[-1])
for place in others:
    os.rename(place + ".away", place)
speed = disk_speed(read=125)
fleet.start(wrapper=[] if "--fast-disk" in sys.argv else ["env", *(f"{name}={speed[name]}" for name in ("LD_PRELOAD", "READ_MB_PER_S"))])
began = time.time()
is_healthy = fleet.healthy(70)
read = sum(int(Path(f"/proc/{pid}/io").read_text().split()[1]) for node in range(NODES) for pid in fleet.pids(node, "worker")) // 10**6
finish_timed(
    not is_healthy,
    f"{time.time() - began:.0f} s after the start, with {MB} MB of data, the workers have read {read} MB, and healthy is {is_healthy}: "
    f"{fleet.complaints()[:1]}",
)
