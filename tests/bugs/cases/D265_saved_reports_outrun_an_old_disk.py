"""Saved reports commit writes that a node's older disk lacks, and its shards then stay out of service.

Promise: P1 (what is committed is kept), for a wait that is answered only after the disk has gone back.
Trigger: with one copy, etcd is paused, a session writes, and both nodes are stopped. Node 1 returns on a snapshot that has every
commit, but not those writes. Node 0 still has node 1's reports of them. In the control node 1 returns on its own disk.
"""

import signal

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import PORT, Client, address, is_refused
from rig.cluster import Fleet
from rig.disks import copy, put_back
from rig.servers import Etcd

KEYS = [f"gold:{n}" for n in range(16)]
etcd = Etcd().start()
fleet = Fleet("fleet", 2, {"lease_ms": 4000}, shards=6, copies=1, etcd=[etcd.url]).start()
need(fleet.healthy(60), "the cluster did not start")
client = Client(PORT, address(0))


def go_round(token: bytes) -> bytes:
    for key in KEYS:
        reply = client("SESSION", "DO", token, "INCR", key)
        need(isinstance(reply, list) and not is_refused(reply[1]), f"a write got {reply}")
        token = reply[0]
    return token


token = go_round(client("SESSION", "NEW"))
need(client("SESSION", "WAIT", 30_000, token) == len(KEYS), "the first writes did not commit")
etcd.process.send_signal(signal.SIGSTOP)
copy(f"{fleet.dir}/1", f"{TMP}/snapshot")
token = go_round(token)
fleet.stop(1)
fleet.stop(0)
etcd.kill()
etcd.start()
if not CONTROL:
    put_back(f"{TMP}/snapshot", f"{fleet.dir}/1")

fleet.start()
outcome = until(lambda: "lacks commits" if "is committed;" in str(fleet.shard_problems()) else fleet.healthy(0) and "serves", 60)
need(outcome, f"it neither serves nor names a short log: {fleet.complaints()}")
told = Client(PORT, address(0))("SESSION", "WAIT", 30_000, token)
finish(outcome != "serves", f"the cluster {outcome}, and the token is told {told}")
