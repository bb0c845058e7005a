"""Snapshots that were not all taken at one instant are taken for damaged disks, and confirm writes. D182's fix brought this part of A85 back.

Promise: "A node that comes back with an old disk catches up before it votes or answers" (P17), and confirmed writes are never lost (P18).

Trigger: three nodes, two copies, etcd. Two disks are snapshotted, and after a write the third. The power fails just after one more write,
and all nodes are started from the snapshots by mistake. In the control nothing is written between the snapshots.
"""

import signal
import time

from rig.case import CONTROL, TMP, finish, need, no_scene, say, until
from rig.client import call, settled
from rig.cluster import start_fleet
from rig.disks import copy, put_back
from rig.processes import signal_all
from rig.slots import keys_by_shard

fleet, keys = start_fleet(3, 6, {"lease_ms": 2000}, etcd=True), keys_by_shard(6)
busy, idle, pids = keys[0], keys[5], fleet.processes(0, 1, 2)
need(all(settled(0, "SET", key, "old") == "OK" for key in keys), "a write failed")


def snapshot(*nodes: int) -> None:
    time.sleep(2)
    signal_all(pids, signal.SIGSTOP)  # so that each snapshot is of one instant
    for node in nodes:
        copy(fleet.data_dir(node), f"{TMP}/snapshot-{node}")
    signal_all(pids, signal.SIGCONT)


snapshot(0, 1)
need(CONTROL or settled(0, "SET", busy, "between-the-snapshots") == "OK", "a write failed")
snapshot(2)
sent_at = time.time()
need(settled(0, "SET", busy, "confirmed-on-the-newest") == "OK", "a write failed")
signal_all(pids, signal.SIGSTOP)
if time.time() - sent_at > 0.4:
    no_scene("the store may have learnt that the commit was announced")
fleet.kill()
for node in range(3):
    copy(fleet.data_dir(node), f"{TMP}/newest-{node}")
    put_back(f"{TMP}/snapshot-{node}", fleet.data_dir(node))
fleet.start()
need(until(lambda: "No copy has it" in str(fleet.complaints()), 40), "the snapshots were not tried")
reply = settled(0, "SET", idle, "confirmed-on-the-snapshot", seconds=10)
fleet.stop()
for node in range(3):
    put_back(f"{TMP}/newest-{node}", fleet.data_dir(node))
fleet.start()
until(lambda: fleet.status()["healthy"] or "has an old disk" in str(fleet.complaints()), 30)
say("on the newest disks:", fleet.complaints())
values = [call(0, "GET", key) for key in (busy, idle)]
finish(
    reply == "OK" and values != [b"confirmed-on-the-newest", b"confirmed-on-the-snapshot"],
    f"on the snapshots SET got {reply[:30]}. With the newest disks back, the two keys read {[str(it)[:30] for it in values]}",
)
