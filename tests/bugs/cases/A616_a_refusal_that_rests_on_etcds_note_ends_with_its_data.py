# Expected to fail: open bug A616.
"""If a refusal rests only on etcd's note of later commits, no node writes it down, so it ends unasked when etcd loses its data.

Promise: "the cluster serves and overwrites nothing until an operator chooses a history" (contract). "Restarting, emptying or putting back
disks or stores does not end this", and "an etcd that has lost its data need only be started, empty" (recovery).

Trigger: three nodes and 4,096 busy shards. The disks are snapshotted, a write is confirmed, and the power fails before etcd has more than
its note. The nodes start from the snapshots, and refuse. etcd then comes back empty, while every node runs.
In the control the power fails some seconds later, so etcd has the commit itself.
"""

import base64
import json
import shutil
import signal
import time

from rig.case import CONTROL, TMP, finish, need, no_scene, say, until
from rig.client import durable, fast, http, is_other, settled
from rig.cluster import Fleet
from rig.disks import copy, put_back
from rig.processes import signal_all
from rig.servers import Etcd
from rig.slots import shard_of

SHARDS, etcd = 4096, Etcd().start()
fleet = Fleet("fleet", 3, {"lease_ms": 10_000}, shards=SHARDS, copies=2, etcd=[etcd.url]).start()
need(fleet.healthy(120), "the cluster did not start")
burst = [("INCR", key) for key in {shard_of(f"k{n}", SHARDS): f"k{n}" for n in range(60_000)}.values()]
pids, client, load = fleet.processes(*fleet.running), durable(0), fast(1)


def in_etcd() -> tuple[object, bool]:
    """When its record was last written, and whether it has a note. This only tells when the scene is set."""
    start, end = (base64.b64encode(it).decode() for it in (b"/tidemark/main/data/", b"/tidemark/main/data0"))
    pairs = json.loads(http(etcd.url + "/v3/kv/range", json.dumps({"key": start, "range_end": end, "keys_only": True}).encode())[1])["kvs"]
    written = {base64.b64decode(it["key"]).split(b"/")[5]: it["mod_revision"] for it in pairs}
    return written[b"mark"], b"witnesses-ahead" in written


for attempt in range(20):
    need(settled(0, "SET", "gold", "old") == "OK", "a write failed")
    need(until(lambda: load.many(burst) and in_etcd()[1], 60, 0), "etcd never had only a note")
    time.sleep(0.1)
    signal_all(pids, signal.SIGSTOP)  # so that the snapshots are of one instant
    for node in fleet.nodes:
        shutil.rmtree(f"{TMP}/snapshot-{node}", ignore_errors=True)
        copy(fleet.data_dir(node), f"{TMP}/snapshot-{node}")
    written = in_etcd()[0]
    signal_all(pids, signal.SIGCONT)
    reply = client("SET", "gold", "confirmed")
    if CONTROL:
        time.sleep(2)
        need(until(lambda: not in_etcd()[1], 30), "etcd did not catch up")
    signal_all(pids, signal.SIGSTOP)
    if reply == "OK" and (CONTROL or in_etcd() == (written, True)):
        break
    signal_all(pids, signal.SIGCONT)
else:
    no_scene("etcd always had more than its note")
say(f"a write is confirmed, and the power fails (attempt {attempt})")
fleet.kill()
etcd.kill()
for node in fleet.nodes:
    put_back(f"{TMP}/snapshot-{node}", fleet.data_dir(node))

etcd.start()
fleet.start()
need(until(lambda: "snapshot" in str(fleet.complaints()) or "history" in str(fleet.complaints()), 60), "the cluster did not refuse")
time.sleep(8)
say(str(fleet.complaints())[:600])
etcd.kill()
shutil.rmtree(f"{TMP}/etcd")
etcd.start()
value = settled(0, "GET", "gold", seconds=30)
finish(is_other(value, b"confirmed"), f"with etcd empty, the key reads {value}, and status says {str(fleet.complaints())[:200]}")
