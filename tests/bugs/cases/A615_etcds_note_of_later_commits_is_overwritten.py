# Expected to fail: open bug A615.
"""With many busy shards, a leader that goes back to etcd writes over etcd's only proof of confirmed writes, and says nothing.

Promise: "Evidence of later commits is never destroyed" (contract), and "If etcd returns with later commits, there are two histories"
(recovery). This is A86, in a cluster so busy that "only the witnesses have the last few seconds' commits, and etcd notes how far they are".

Trigger: three nodes, two copies, 4,096 busy shards. The disks are snapshotted, a write is confirmed, and the power fails before etcd has more
than its note. The nodes start from the snapshots while etcd is down, the operator runs `accept no-etcd`, and etcd comes back.
In the control the power fails some seconds later, so etcd has the commit itself.
"""

import base64
import json
import shutil
import signal
import time

from rig.case import CONTROL, TMP, finish, need, no_scene, say, until
from rig.client import call, durable, fast, http, is_other, settled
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

fleet.start()
need(until(lambda: "no-etcd" in str(fleet.complaints()), 60), "status did not offer `accept no-etcd`")
say(fleet.run("accept", "no-etcd", "--yes"))
say("without etcd, a read gives", settled(0, "GET", "gold", seconds=60))
etcd.start()
until(lambda: fleet.healthy(0) or "history" in str(fleet.complaints()), 60)
value = call(0, "GET", "gold")
finish(is_other(value, b"confirmed"), f"with etcd back, the key reads {value}, and status says {str(fleet.complaints())[:300]}")
