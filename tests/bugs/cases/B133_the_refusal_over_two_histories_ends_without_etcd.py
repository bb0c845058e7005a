"""The refusal over two histories ends with no operator, and the cluster serves old values again.

Promise: recovery.md, Two histories: "Nothing is then served or overwritten, even after restarts."

Trigger: nodes 0 and 1 and etcd go back to snapshots, and node 2 shows later commits, so the cluster stops. Node 2 is switched off, as to
copy its disk. etcd then goes down, and node 0 restarts. It does without etcd, and so without the note, though node 1 has read that.
With `--emptied` node 0 comes back with an empty disk, and with `--empty-etcd` etcd does.
With `--went-on` nodes 0 and 1 first commit more without etcd, which is back before the choice.
Afterwards `accept lost-commits` must end the refusal.

In the control etcd stays up.
"""

import shutil
import sys
import time

from rig.case import CONTROL, TMP, finish_timed, forbid, need, say, until
from rig.client import is_refused, settled
from rig.cluster import Fleet
from rig.disks import copy, put_back
from rig.servers import Etcd

etcd = Etcd().start()
fleet = Fleet("fleet", 3, shards=6, etcd=[etcd.url]).start()
need(fleet.healthy(60), "the cluster did not start")
fleet.stop(2)
time.sleep(3)
need(settled(0, "SET", "key", "old") == "OK", "a write failed")
fleet.stop()
etcd.kill()
parts = [f"{fleet.dir}/0", f"{fleet.dir}/1", f"{TMP}/etcd"]
for number, part in enumerate(parts):
    copy(part, f"{TMP}/snapshot-{number}")
etcd.start()
need(fleet.start().healthy(60) and settled(0, "SET", "key", "confirmed") == "OK", "the cluster did not start again")
time.sleep(1)
fleet.stop()
etcd.kill()
for number, part in enumerate(parts):
    put_back(f"{TMP}/snapshot-{number}", part)
etcd.start()
fleet.start(0, 1)
need(settled(0, "SET", "other", 1) == "OK", "the snapshots did not serve")
if "--went-on" in sys.argv:
    time.sleep(3)
    etcd.kill()
    time.sleep(5)
    need(settled(0, "SET", "more", 1, seconds=60) == "OK", "the cluster did not do without etcd")
fleet.start(2)
if "--went-on" in sys.argv:
    time.sleep(3)
    etcd.start()
need(until(lambda: "another history" in str(fleet.complaints()), 30), "the cluster did not refuse")
time.sleep(2)

fleet.kill(2)
if not CONTROL:
    etcd.kill()
fleet.kill(0)
if "--emptied" in sys.argv:
    shutil.rmtree(f"{fleet.dir}/0")
if "--empty-etcd" in sys.argv:
    shutil.rmtree(f"{TMP}/etcd")
    etcd.start()
fleet.start(0)
value = settled(0, "GET", "key", seconds=30)
say("a write gives", settled(0, "SET", "other", 2, seconds=1))
forbid(value == b"old", f"nobody has chosen a history, and a read gives {value}")

if "--went-on" in sys.argv and not CONTROL:
    etcd.start()
    time.sleep(3)
need(until(lambda: "accept lost-commits" in str(fleet.complaints()), 60), f"status names no choice: {fleet.complaints()}")
say(fleet.run("accept", "lost-commits", "--yes"))
value = settled(0, "GET", "other", seconds=90)
forbid(not is_refused(value) and value not in (b"1", b"2"), f"after the operator's choice a read gives {value}")
finish_timed(is_refused(value), f"the refusal lasted, and after the operator's choice a read gives {value}")
