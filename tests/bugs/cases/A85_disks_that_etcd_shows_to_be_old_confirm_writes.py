"""Promise: "A node that comes back with an old disk catches up before it votes or answers" (P17), and confirmed writes are never lost
(P18). "Include etcd, or the cluster or its shards wait". This is what is left of D96.

Trigger: three nodes, two copies, etcd. All nodes are started from a snapshot by mistake, and etcd is not. `status` knows that the disks
are old. Yet a shard that was idle since the snapshot confirms a write. When the newest disks are put back, they are refused, and
whichever set the operator then chooses lacks a confirmed write. In the control no client writes while the snapshot runs, and the newest
disks serve again.
"""

import os
import signal
import time

from rig.case import CONTROL, TMP, finish_timed, forbid, need, say, until
from rig.client import call, is_other, is_refused, settled
from rig.cluster import Fleet
from rig.disks import copy, put_back
from rig.servers import Etcd
from rig.slots import key_on

SHARDS, etcd = 6, Etcd().start()
busy, idle = key_on(0, SHARDS), key_on(5, SHARDS)
fleet = Fleet("f", 3, {"lease_ms": 2000}, shards=SHARDS, etcd=[etcd.url]).start()
need(fleet.healthy(60), "the cluster did not start")
disks = [f"{fleet.dir}/{node}/node-{node}" for node in range(3)]
need(all(settled(0, "SET", key_on(shard, SHARDS), "old") == "OK" for shard in range(SHARDS)), "a write failed")
time.sleep(2)
pids = fleet.processes(*fleet.running)
for pid in pids:
    os.kill(pid, signal.SIGSTOP)  # so that the snapshot is of one instant
for node, disk in enumerate(disks):
    copy(disk, f"{TMP}/snapshot-{node}")
for pid in pids:
    os.kill(pid, signal.SIGCONT)
need(settled(0, "SET", busy, "confirmed-on-the-newest") == "OK", "a write failed")
fleet.stop()
for node, disk in enumerate(disks):
    copy(disk, f"{TMP}/newest-{node}")
    put_back(f"{TMP}/snapshot-{node}", disk)
fleet.start()
until(lambda: "newest" in str(fleet.complaints()), 25)
say("on the snapshot:", fleet.complaints())
reply = None if CONTROL else settled(0, "SET", idle, "confirmed-on-the-snapshot", seconds=10)
say(f"a SET on the idle shard gives {reply}")
time.sleep(1)
fleet.stop()
for node, disk in enumerate(disks):
    put_back(f"{TMP}/newest-{node}", disk)
is_healthy = fleet.start().healthy(30)
values = [call(0, "GET", key) for key in (busy, idle)]
say(f"on the newest disks, healthy is {is_healthy}:", fleet.complaints())
forbid(
    is_other(values[0], b"confirmed-on-the-newest") or (reply == "OK" and values[1] != b"confirmed-on-the-snapshot"),
    f"on disks known to be old, SET got {reply}. With the newest back, the two keys read {values}",
)
finish_timed(
    is_refused(values[0]),
    f"on disks known to be old, SET got {reply}. With the newest back, healthy is {is_healthy}, "
    f"and the two keys read {[str(it)[:30] for it in values]}",
)
