"""A write that is confirmed while etcd is late is lost without a word, if every node is then started from a snapshot.

Promise: P1, and A85's rule that etcd shows the disks to be old.
Trigger: three nodes, two copies. etcd pauses, a write is confirmed within two seconds, and the cluster is stopped cleanly. etcd comes back
with all that it had synced. The nodes start from snapshots of before that write. In the control etcd does not pause.
"""

import signal
import time

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import DURABLE, Client, address, attempt, call, is_other, settled
from rig.cluster import Fleet
from rig.disks import copy, put_back
from rig.processes import signal_all
from rig.servers import Etcd

etcd = Etcd().start()
fleet = Fleet("fleet", 3, {"lease_ms": 2000}, shards=6, copies=2, etcd=[etcd.url]).start()
need(fleet.healthy(60), "the cluster did not start")
need(settled(0, "SET", "key", "old") == "OK", "a write failed")
time.sleep(2)
pids = fleet.processes(*fleet.running)
signal_all(pids, signal.SIGSTOP)  # so that the snapshot is of one instant
for node in fleet.nodes:
    copy(fleet.data_dir(node), f"{TMP}/snapshot-{node}")
if not CONTROL:
    etcd.process.send_signal(signal.SIGSTOP)
signal_all(pids, signal.SIGCONT)

reply = attempt(Client(DURABLE, address(0), timeout=2), "SET", "key", "confirmed")
if reply != "OK":
    finish(False, f"the write was not confirmed: {reply}")
fleet.stop()
etcd.kill()
etcd.start()
for node in fleet.nodes:
    put_back(f"{TMP}/snapshot-{node}", fleet.data_dir(node))

fleet.start()
until(lambda: fleet.healthy(0) or "newest" in str(fleet.complaints()), 40)
value = call(0, "GET", "key")
finish(is_other(value, b"confirmed"), f"the key reads {value}, and status says {fleet.complaints()}")
