"""An old etcd ends the refusal over two histories, if the node on the store's side is off.

Promise: recovery.md, Two histories: "Nothing is then served or overwritten, even after restarts", and "it also holds while a node is off".

Trigger: nodes 0 and 1 run from snapshots, without etcd. etcd and node 2 return, and both show later commits, so the cluster refuses.
Everything stops. etcd goes back to its snapshot too, and nodes 0 and 1 start in turn.

In the control etcd is emptied instead.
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
copy(f"{TMP}/etcd", f"{TMP}/snapshot-etcd")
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

fleet.kill()
etcd.kill()
if CONTROL:
    shutil.rmtree(f"{TMP}/etcd")
else:
    put_back(f"{TMP}/snapshot-etcd", f"{TMP}/etcd")
etcd.start()
for node in (0, 1):
    fleet.start(node)
    time.sleep(3)
value = settled(0, "GET", "key", seconds=15)
say("a write gives", settled(0, "SET", "other", 2, seconds=1))
finish(value == b"old", f"node 2 has shown later commits, and a read gives {value}")
