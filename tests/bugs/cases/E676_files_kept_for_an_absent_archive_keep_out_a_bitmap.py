# Expected to fail: open bug E676.
"""The contract: "No reply or commit waits for the archive", which gets a gap "if disks need the room".

Trigger: the archive is away, and a node with 2 MB of data fills most of its 400 MiB disk with `unarchived/` files. It keeps free only what
the sizes of its present files call for. A `SETBIT` that makes a bitmap of 30 MB needs more, and nothing asks for it, so that command
times out for as long as the archive is away. The disk is three times the size that is recommended for the data with the bitmap.

`--control` leaves the archive in place.
"""

import os
import time

from rig.case import CONTROL, TMP, finish_timed, need, say
from rig.client import fast, is_refused, settled
from rig.cluster import Fleet
from rig.loads import Overwrites, load_keys
from rig.processes import sh

fleet = Fleet("cluster", 1, shards=8, workers=1, archive=TMP + "/archive")
sh(f"mkdir {fleet.dir}/0 && mount -t tmpfs -o size=400m tmpfs {fleet.dir}/0")
need(fleet.start().healthy(60), "the cluster did not start")
load_keys(fast(), 100, 20_000)
time.sleep(4)
if not CONTROL:
    os.rename(TMP + "/archive", TMP + "/away")
writes = Overwrites(fast(), 100, 20_000, 30e6)
while writes.written_bytes < 600e6 and not writes.errors:
    time.sleep(0.2)
writes.stop()
need(not writes.errors, f"a write got {writes.errors[:1]}")
time.sleep(4)
reply = settled(0, "SETBIT", "seen", 240_000_000, 1, seconds=30)
say(sh(f"df -m --output=avail {fleet.dir}/0 | tail -1; du -sm {fleet.data_dir(0)}/unarchived").split()[:2], "MiB: free, and unarchived")
finish_timed(is_refused(reply), f"after up to 30 s of attempts, SETBIT got {reply}")
