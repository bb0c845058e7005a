"""A refusal over two histories that began while etcd was down ends when etcd returns.

Promise: recovery.md, Two histories: "Nothing is then served or overwritten, even after restarts."

Trigger: nodes 0 and 1 and etcd have run from snapshots. All three nodes start while etcd is down, and node 2 shows later commits, so the
cluster refuses. Node 2 is switched off, and etcd starts.

In the control node 2 stays on.
"""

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
parts = [f"{fleet.dir}/0", f"{fleet.dir}/1", f"{TMP}/etcd"]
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
etcd.start()
fleet.start(0, 1)
need(settled(0, "SET", "other", 1) == "OK", "the snapshots did not serve")
time.sleep(3)
fleet.stop()
etcd.kill()
fleet.start()
need(until(lambda: "another history" in str(fleet.complaints()), 60), "the cluster did not refuse")
time.sleep(3)
await_notes_of(fleet, 2, parted_at)
say(fleet.complaints())

if not CONTROL:
    fleet.kill(2)
time.sleep(1)
etcd.start()
value = settled(0, "GET", "key", seconds=15)
say("a write gives", settled(0, "SET", "other", 2, seconds=1))
finish(value == b"old", f"nobody has chosen a history, and a read gives {value}")
