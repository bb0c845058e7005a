"""An empty etcd ends the refusal over two histories, if the node that is off was on the store's side.

Promise: recovery.md, Two histories: "Deleting the store gives up only the commits that no node has shown."

Trigger: nodes 0 and 1 run from snapshots, without etcd. etcd and node 2 return, and both show later commits, so the cluster refuses.
Everything stops. etcd starts empty, with nodes 0 and 1.

In the control etcd keeps its data.
"""

import shutil
import time

from rig.case import CONTROL, TMP, finish, need, say, until
from rig.client import settled
from rig.cluster import Fleet
from rig.disks import copy, put_back
from rig.disputes import await_notes_of
from rig.servers import Etcd

etcd = Etcd().start()
fleet = Fleet("fleet", 3, shards=6, etcd=[etcd.url]).start()
need(fleet.healthy(60), "the cluster did not start")
fleet.stop(2)
time.sleep(3)
need(settled(0, "SET", "key", "old") == "OK", "a write failed")
fleet.stop()
etcd.kill()
parts = [f"{fleet.dir}/0", f"{fleet.dir}/1"]
for number, part in enumerate(parts):
    copy(part, f"{TMP}/snapshot-{number}")
parted_at = time.time()
etcd.start()
for _ in range(6):  # This history gets the higher term.
    need(fleet.start().healthy(60) and settled(0, "SET", "key", "confirmed") == "OK", "the cluster did not start again")
    time.sleep(0.5)
    fleet.stop()
etcd.kill()
for number, part in enumerate(parts):
    put_back(f"{TMP}/snapshot-{number}", part)
fleet.start(0, 1)
need(until(lambda: "accept no-etcd" in str(fleet.complaints()), 60), "the cluster did not wait for etcd")
fleet.run("accept", "no-etcd", "--yes")
need(settled(0, "SET", "other", 1) == "OK", "the snapshots did not serve")
time.sleep(1)
fleet.kill()
etcd.start()
fleet.start()
need(until(lambda: "another history" in str(fleet.complaints()), 60), "the cluster did not refuse")
time.sleep(3)
await_notes_of(fleet, 2, parted_at)
say(fleet.complaints())

fleet.kill()
etcd.kill()
if not CONTROL:
    shutil.rmtree(f"{TMP}/etcd")
etcd.start()
fleet.start(0, 1)
value = settled(0, "GET", "key", seconds=15)
say("a write gives", settled(0, "SET", "other", 2, seconds=1))
finish(value == b"old", f"node 2 has shown later commits, and a read gives {value}")
