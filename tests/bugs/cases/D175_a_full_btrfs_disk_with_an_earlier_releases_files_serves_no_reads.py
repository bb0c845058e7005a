"""P57: on a full disk, reads, backups and drains work.

Trigger: one node on btrfs, whose files were made with no `FS_NOCOW_FL`, as by an earlier release or by `cp`. Something else then fills
the disk and keeps it full.

It needs mkfs.btrfs. --control keeps the files that this release made.
"""

import os
import shutil
import time
from pathlib import Path

from rig.case import CONTROL, TMP, finish_timed, need
from rig.client import count_kept, durable
from rig.cluster import Fleet, confirmed_at
from rig.disks import keep_full, small_disk
from rig.slots import key_on

SHARDS, disk = 4, f"{TMP}/disk"
small_disk(disk, 320, "btrfs")
fleet = Fleet("fleet", 1, shards=SHARDS)
fleet.nodes[0] |= {"dir": f"{disk}/node", "data_dir": f"{disk}/data"}
need(fleet.start().healthy() and confirmed_at(0, SHARDS) == SHARDS, "the cluster did not start")
fleet.stop()
for path in [] if CONTROL else list(Path(disk).rglob("*")):
    if path.name.startswith(("marks", "stamp", "record.", "witness", "reserve", "store")) and path.is_file():
        os.rename(shutil.copy(path, f"{disk}/copy"), path)
need(fleet.start().healthy(), "the cluster did not start again")

filler, start, last_read = keep_full(f"{disk}/runaway.log", 25), time.time(), 0.0
while time.time() < start + 20:
    if count_kept(durable(0).many([("GET", key_on(shard, SHARDS)) for shard in range(SHARDS)]), b"1") == SHARDS:
        last_read = time.time() - start
    time.sleep(0.5)
filler.join()
finish_timed(last_read < 10, f"in 20 s of a full disk, reads last worked after {last_read:.0f} s")
