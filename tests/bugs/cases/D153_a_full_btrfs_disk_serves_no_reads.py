"""When a btrfs disk fills, reads and backups stop too, and `status` suggests that the disk may be gone for good.

Promise: P57 ("On a full disk, reads, backups and drains work"). No document names a file system.
Trigger: one node, whose disk something else fills and keeps full, as a runaway log does.

It needs mkfs.btrfs. --control uses ext4.
"""

import os
import time

from rig.case import CONTROL, TMP, finish_timed, no_scene, say
from rig.client import count_kept, durable
from rig.cluster import Fleet, confirmed_at
from rig.disks import keep_full, small_disk
from rig.slots import key_on

SHARDS, disk = 4, f"{TMP}/disk"
small_disk(disk, 320, "ext4" if CONTROL else "btrfs")
fleet = Fleet("fleet", 1, shards=SHARDS)
fleet.nodes[0]["data_dir"] = f"{disk}/data"
if not fleet.start().healthy() or confirmed_at(0, SHARDS) != SHARDS:
    no_scene("the cluster did not start")
filler, start, last_read = keep_full(f"{disk}/runaway.log", 60), time.time(), 0
while time.time() < start + 40:
    if count_kept(durable(0).many([("GET", key_on(shard, SHARDS)) for shard in range(SHARDS)]), b"1") == SHARDS:
        last_read = time.time() - start
    time.sleep(0.5)
if os.statvfs(disk).f_bavail > 256:
    filler.join()
    no_scene("the disk is not full")
code, words = fleet.run("backup", f"{TMP}/backup", timeout=12)
say(fleet.status()["problems"][:1])
filler.join()
finish_timed(
    last_read < 35 or code != 0,
    f"in 40 s of a full disk, reads last worked after {last_read:.0f} s, and a backup then {'worked' if code == 0 else 'did not finish'}",
)
