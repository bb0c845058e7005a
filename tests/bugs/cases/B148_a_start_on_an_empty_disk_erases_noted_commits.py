"""A node's start on an empty disk erases its commits from the notes, so an empty etcd ends the refusal.

Promise: recovery.md, Two histories: the refusal "also holds while a node is off, or etcd is down or empty".

Trigger: nodes 0 and 1 run from snapshots, without etcd. etcd and node 2 return, and both show later commits, so the cluster refuses.
etcd goes down, and node 2 runs for a while on an empty disk. Everything stops, and etcd starts empty, with nodes 0 and 1.

With --etcd-up, etcd runs meanwhile. With --old-disk, node 2 runs on its snapshot. In the control node 2 keeps its disk.
"""

import shutil
import sys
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
copy(f"{fleet.dir}/2", f"{TMP}/snapshot-2")
parts = [f"{fleet.dir}/0", f"{fleet.dir}/1"]
for number, part in enumerate(parts):
    copy(part, f"{TMP}/snapshot-{number}")
parted_at = time.time()
etcd.start()
need(fleet.start().healthy(60) and settled(0, "SET", "key", "confirmed") == "OK", "the cluster did not start again")
time.sleep(1)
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

if "--etcd-up" not in sys.argv:
    etcd.kill()
fleet.kill(2)
if not CONTROL and "--old-disk" in sys.argv:
    put_back(f"{TMP}/snapshot-2", f"{fleet.dir}/2")
elif not CONTROL:
    shutil.rmtree(f"{fleet.dir}/2")
time.sleep(12)
fleet.start(2)
time.sleep(12)
fleet.kill()
if "--etcd-up" in sys.argv:
    etcd.kill()
shutil.rmtree(f"{TMP}/etcd")
etcd.start()
fleet.start(0, 1)
value = settled(0, "GET", "key", seconds=15)
say("a write gives", settled(0, "SET", "other", 2, seconds=1))
finish(value == b"old", f"node 2 has shown later commits, and a read gives {value}")
