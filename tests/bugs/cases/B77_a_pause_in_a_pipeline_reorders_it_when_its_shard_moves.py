"""Promise: on the cluster ports, as on the durable port, one connection's commands on one slot keep their order (P85, P37).

Trigger: a node is drained and given its shards again, as in a rolling restart. A client with the old map pipelines RPUSH 0, 1 and 2. The
shard comes back after the first, and the client pauses for 1 s before the third (a garbage collector, or lost packets). It reads all
replies, and then resends in order what was redirected, just as the contract asks. The list is 2, 0, 1. In the control the shard stays
away.
"""

import threading
import time

from rig.case import CONTROL, finish, need, say, until
from rig.client import WORKER_DURABLE, Client, Err, address, call
from rig.cluster import Cluster, start
from rig.slots import key_on

cluster = start(Cluster("a", "--shards", 3, "--nodes", 3, "--workers", 3, "--copies", 2, "--lease-ms", 3000))
shard = next(it["id"] for it in cluster.status()["shards"] if it["node"] == 2)
key = key_on(shard, 3)


def is_at_home():
    status = cluster.status()
    return status["healthy"] and status["shards"][shard]["node"] == 2


def has_left():
    status = cluster.status()
    return status["healthy"] and status["shards"][shard]["node"] != 2


client = Client(WORKER_DURABLE, address(2))
need(client("SET", key, "old") == "OK", "the worker does not have its shard")
# A drain that has returned has closed the connection.
threading.Thread(target=cluster.run, args=("drain", 2), daemon=True).start()
need(until(has_left, 60, 0.05), "the shard did not leave")

pipeline = [("RPUSH", f"{{{key}}}list", n) for n in range(3)]
client.send(*pipeline[:1])
if not CONTROL:
    cluster.run("drain", 2, "--undo")
    need(until(is_at_home, 40), "the shard did not come back")
client.send(*pipeline[1:2])
time.sleep(1)
client.send(*pipeline[2:])
replies = [client.read() for _ in pipeline]
say("first replies:", replies)
for _ in range(5):
    again = [(command, reply.split()[2]) for command, reply in zip(pipeline, replies) if str(reply).startswith("MOVED")]
    if not again:
        break
    pipeline, replies = [], []
    for target in dict.fromkeys(target for _, target in again):
        host, port = target.split(":")
        commands = [command for command, its in again if its == target]
        pipeline += commands
        replies += Client(int(port), host).many(commands)
    say("resent:", replies)
need(not any(isinstance(it, Err) for it in replies), f"the pipeline failed: {replies}")
order = [int(it) for it in call(0, "LRANGE", f"{{{key}}}list", 0, -1)]
finish(order != [0, 1, 2], f"RPUSH 0, 1, 2 in one pipeline left {order}")
