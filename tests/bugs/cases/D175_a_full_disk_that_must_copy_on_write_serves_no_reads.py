# Expected to fail: open bug D175.
"""P57: on a full disk, reads, backups and drains work.

Trigger: one node on btrfs, whose files share their blocks with a copy, as they do with a snapshot. So the next write needs new blocks,
as every write does on ZFS. Something else fills the disk before that, and keeps it full.

It needs mkfs.btrfs. --control makes no copy.
"""

import signal
import time

from rig.case import CONTROL, TMP, finish_timed, need
from rig.client import count_kept, durable
from rig.cluster import Fleet, confirmed_at
from rig.disks import keep_full, small_disk
from rig.processes import sh, signal_all
from rig.slots import key_on

SHARDS, disk = 4, f"{TMP}/disk"
small_disk(disk, 320, "btrfs")
fleet = Fleet("fleet", 1, shards=SHARDS)
fleet.nodes[0]["data_dir"] = f"{disk}/data"
need(fleet.start().healthy() and confirmed_at(0, SHARDS) == SHARDS, "the cluster did not start")
signal_all(processes := fleet.processes(0), signal.SIGSTOP)
if not CONTROL:
    sh(f"mkdir {disk}/copy && chattr +C {disk}/copy && cp --reflink=always {disk}/data/marks {disk}/data/record.* {disk}/copy")

filler, start, last_read = keep_full(f"{disk}/runaway.log", 25), time.time(), 0.0
time.sleep(5)
signal_all(processes, signal.SIGCONT)
while time.time() < start + 20:
    if count_kept(durable(0).many([("GET", key_on(shard, SHARDS)) for shard in range(SHARDS)]), b"1") == SHARDS:
        last_read = time.time() - start
    time.sleep(0.5)
filler.join()
finish_timed(last_read < 10, f"in 20 s of a full disk, reads last worked after {last_read:.0f} s")
