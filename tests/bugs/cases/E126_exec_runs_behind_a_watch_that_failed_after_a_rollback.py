"""Promise: after a refused WATCH the next transaction is not executed (docs/clients.md, "Behind a refused command" and "Transactions").

Trigger: on the durable port, a WATCH runs just as its shard's disk has filled, so its reply is held. Another node's worker is killed,
and the cluster rolls back. The gateway sends the WATCH again, the shard defers it, and the client is told that it failed. Once the disk
has room, MULTI and EXEC run all the same. In the control no worker is killed: the WATCH gets an error too, and the transaction does not
run.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, FAST, Client, Err, answered
from rig.cluster import Cluster
from rig.disks import small_disk, take_all_room
from rig.slots import key_on

cluster = Cluster("a", "--shards", 2, "--nodes", 2, "--workers", 2, "--copies", 1, "--on-crash", "rollback")
disk = cluster.dir + "/node-1"
small_disk(disk, 256)
need(cluster.start() and cluster.healthy(), "the cluster did not start")
shard = next(it["id"] for it in cluster.status()["shards"] if it["node"] == 1)
key = key_on(shard, 2)
client, [victim], before = Client(DURABLE), cluster.pids("worker", 0), cluster.status()["worldline"]
need(client("SET", key, "old") == "OK", "a write failed")
take_all_room(disk + "/filler")
other = Client(FAST)
other("SET", f"{{{key}}}other", os.urandom(100_000))
client.send(("WATCH", key))
time.sleep(0.2)
if not CONTROL:
    os.kill(victim, signal.SIGKILL)
watch = client.read()
os.remove(disk + "/filler")
say("WATCH:", watch, "; rollbacks:", cluster.status()["worldline"] - before)
need(isinstance(watch, Err), "the WATCH was not refused")
need(cluster.healthy(), "the cluster did not heal")
replies = client.many([("MULTI",), ("SET", key, "new"), ("EXEC",)])
value = answered(Client(DURABLE)("GET", key))
finish(value != b"old", f"WATCH got {watch.split()[0]}, EXEC then gave {replies[-1]}, and the key is {value}")
