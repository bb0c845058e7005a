"""Promise: P57 ("On a full disk, reads, backups and drains work"). Sibling of D153, with this release's own files.

Trigger: D153's scene in the default layout, in which the coordinator's store shares the btrfs disk that something else keeps full.
In the control the store is on another disk, as in D153's case.

It needs mkfs.btrfs.
"""

import time

from rig.case import CONTROL, TMP, finish_timed, need, say, until
from rig.client import count_kept, durable
from rig.cluster import Fleet, confirmed_at
from rig.disks import keep_full, small_disk
from rig.slots import keys_by_shard

SHARDS, disk = 4, f"{TMP}/disk"
small_disk(disk, 320, "btrfs")
fleet = Fleet("fleet", 1, shards=SHARDS)
fleet.nodes[0]["data_dir" if CONTROL else "dir"] = f"{disk}/tidemark"
need(fleet.start().healthy() and confirmed_at(0, SHARDS) == SHARDS, "the cluster did not start")


def can_read() -> bool:
    try:
        return count_kept(durable(0).many([("GET", key) for key in keys_by_shard(SHARDS)]), b"1") == SHARDS
    except OSError:
        return False


time.sleep(5)
keep_full(f"{disk}/runaway.log", 120)
time.sleep(25)
reads = until(can_read, 15)
say(fleet.complaints()[:1])
finish_timed(not reads, f"on the full disk, reads {'work' if reads else 'have stopped'}")
