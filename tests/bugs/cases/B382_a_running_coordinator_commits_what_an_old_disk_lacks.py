"""A coordinator that outlives a node's stop commits that node's last reports, though its disk has come back without their blocks.

Promise: as D265. P1, for a wait that is answered only after the disk has gone back.
Trigger: D265's scene, but node 0 keeps running, so it has node 1's last reports in memory and asks no disk to vouch for them.
In the control node 0 is stopped too, which is D265's own case.
"""

import signal

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import PORT, Client, address, is_refused
from rig.cluster import Fleet
from rig.disks import copy, put_back
from rig.servers import Etcd

KEYS = [f"gold:{n}" for n in range(16)]
etcd = Etcd().start()
fleet = Fleet("fleet", 2, {"lease_ms": 4000}, shards=6, copies=1, etcd=[etcd.url])
fleet.nodes[1]["coordinator"] = False  # so that the next leader is the process that heard the stop
need(fleet.start().healthy(60), "the cluster did not start")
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
if CONTROL:
    fleet.stop(0)
put_back(f"{TMP}/snapshot", f"{fleet.dir}/1")
etcd.kill()
etcd.start()

fleet.start(*([0, 1] if CONTROL else [1]))
outcome = until(lambda: "lacks commits" if "is committed;" in str(fleet.shard_problems()) else fleet.healthy(0) and "serves", 60)
need(outcome, f"it neither serves nor names a short log: {fleet.complaints()}")
told = Client(PORT, address(0))("SESSION", "WAIT", 30_000, token)
finish(outcome != "serves" or "kept=16" not in str(told), f"the cluster {outcome}, and the token is told {told}")
