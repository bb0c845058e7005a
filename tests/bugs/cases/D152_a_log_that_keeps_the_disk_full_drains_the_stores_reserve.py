"""On an ext4 disk that another program keeps full, the store leaks its whole reserve in 20 s. Then reads and backups stop.

Promise: P57 ("On a full disk, reads, backups and drains work").
Trigger: the default layout with no etcd, so the store shares the disk, and a program that keeps appending, as a runaway
log does. The leak begins once the store needs a new block. That can happen by itself; the script kills the coordinator.

--control fills the disk just once, and kills the coordinator too.
"""

import os
import signal
import time

from rig.case import CONTROL, TMP, finish_timed, no_scene, say
from rig.client import count_kept, durable
from rig.cluster import Fleet, confirmed_at
from rig.disks import keep_full, size_of, small_disk
from rig.slots import key_on

SHARDS, SECONDS, disk = 128, 50, f"{TMP}/disk"
small_disk(disk, 100)
fleet = Fleet("fleet", 1, shards=SHARDS)
fleet.nodes[0]["dir"] = f"{disk}/tidemark"
if not fleet.start().healthy() or confirmed_at(0, 4) != 4:
    no_scene("the cluster did not start")


def can_read():
    try:
        return count_kept(durable(0).many([("GET", key_on(shard, 4)) for shard in range(4)]), b"1") == 4
    except OSError:
        return False


filler, start = keep_full(f"{disk}/runaway.log", 2 if CONTROL else SECONDS + 12), time.time()
time.sleep(3)
os.kill(fleet.pids(0, "coordinator")[0], signal.SIGKILL)
last_read, reserves = 0, {}
while time.time() < start + SECONDS:
    if can_read():
        last_read = time.time() - start
    reserves.setdefault(int(time.time() - start) // 10 * 10, size_of(f"{disk}/tidemark/coordinator/reserve") >> 10)
    time.sleep(0.5)
code, words = fleet.run("backup", f"{TMP}/backup", timeout=8)
say("KiB of reserve:", reserves, fleet.status()["problems"][:1])
filler.join()
finish_timed(
    last_read < SECONDS - 10 or code != 0,
    f"in {SECONDS} s of a full disk, reads last worked after {last_read:.0f} s, and a backup then {'worked' if code == 0 else 'did not'}",
)
