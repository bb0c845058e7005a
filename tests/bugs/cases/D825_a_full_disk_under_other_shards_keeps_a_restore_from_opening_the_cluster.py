"""`restore --shards` must open the cluster again, though a shard that it does not restore takes no writes.

Promise: on a full disk reads work (P57), and a restore closes the cluster only until its keys are committed (P178, P179).

Trigger: one copy. Shard 0, on node 0, is lost, and node 2's disk is full. With `--broken` that disk gives I/O errors instead.
In the control it has room.
"""

import sys

from rig.case import CONTROL, TMP, finish_timed, need, say, until
from rig.client import is_refused, settled
from rig.cluster import Fleet, confirmed_at, settle
from rig.disks import Disk, keep_full
from rig.slots import key_on

fleet = Fleet("fleet", 3, shards=6, copies=1)
disk = Disk(f"{fleet.dir}/2", 40, "-J size=4")
settle(fleet.start())
need(confirmed_at(0, 6) == 6 and fleet.run("backup", f"{TMP}/backup")[0] == 0, "no backup was taken")
fleet.lose_shard(0)
if not CONTROL:
    if "--broken" in sys.argv:
        disk.cut_power()
    else:
        keep_full(f"{disk.path}/junk", 120)
    need(until(lambda: confirmed_at(0, 6) == 3 and "serving only reads" in str(fleet.complaints()), 30), "node 2 still takes writes")
need(not is_refused(settled(0, "GET", key_on(2, 6))), "node 1's shards do not serve")

code, output = fleet.run("restore", f"{TMP}/backup", "--shards", 0, "--yes", timeout=20)
say(output.splitlines()[-1], [line[:200] for line in fleet.complaints()[:2]])
read = settled(0, "GET", key_on(2, 6), seconds=3)
finish_timed(is_refused(read), f"restore exited with {code}, and a read on a sound node's shard gives {read!r}")
