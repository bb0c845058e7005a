"""Promise: P85. docs/clients.md: "A command with a token and one without never overtake each other". The contract: "A pipeline
keeps its order on one slot through a move, if the client waits for all the replies and then resends in order what was redirected."

A node is drained and given its shards again, as in a restart. Meanwhile a connection to its worker's durable port gets one MOVED. Once
the cluster is healthy again, that connection sends, in one piece and to the right worker: SET gold 100, and SESSION DO token INCRBY gold
30. It does all that the contract asks. The SET is redirected, the INCRBY runs at once, and the SET then overwrites it. Both are
confirmed, and the purse holds 100.

With --control the connection sends nothing while the shard is away.
"""

import subprocess
import time

from rig.case import BIN, CONTROL, finish, say, until
from rig.client import CLUSTER_DURABLE, DURABLE, FAST, Client, Err
from rig.cluster import Cluster
from rig.processes import kill_tree, spawn

links = {}


def link(address):
    if address not in links:
        links[address] = Client(address[1], address[0])
    return links[address]


def owner(key):
    slot = seed("CLUSTER", "KEYSLOT", key)
    return next((master[0].decode(), master[1]) for first, last, master, *_ in seed("CLUSTER", "SLOTS") if first <= slot <= last)


def pipeline(address, commands):
    """Waits for all the replies, and then resends in order what was redirected."""
    replies, waiting = {}, list(range(len(commands)))
    for _ in range(10):
        replies.update(zip(waiting, link(address).many([commands[n] for n in waiting])))
        say(address, [replies[n][1] if isinstance(replies[n], list) else replies[n] for n in waiting])
        waiting = [n for n in waiting if isinstance(replies[n], Err) and replies[n].startswith("MOVED")]
        if not waiting:
            return [replies[n] for n in range(len(commands))]
        host, port = replies[waiting[0]].split()[2].split(":")
        address = (host, int(port))
    raise AssertionError("redirected ten times")


cluster = Cluster("cluster", "--nodes", 3, "--copies", 2, "--workers", 3, "--shards", 12)
assert cluster.start() and cluster.healthy()
seed = Client(CLUSTER_DURABLE)
keys = [f"gold:{n}" for n in range(100)]
home = next(owner(key) for key in keys if owner(key)[0] == "127.0.0.12")
link(home)("PING")

drain = spawn([BIN, "drain", 2, "--dir", cluster.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
assert until(lambda: all(owner(key) != home for key in keys), 20), "the shards did not leave"


def redirected():
    return [isinstance(reply, Err) for reply in link(home).many([("GET", key) for key in keys])]


if not CONTROL:
    assert until(lambda: all(redirected()), 3) or not any(redirected())  # a worker that forwards redirects none
kill_tree(drain)
assert cluster.run("drain", 2, "--undo")[0] == 0
key = until(lambda: next((key for key in keys if owner(key) == home), None), 6)
assert key and cluster.healthy(2), "no shard came back in time"
time.sleep(1)
try:
    link(home)("PING")
except OSError:
    del links[home]  # a drain may close it

token = Client(FAST)("SESSION", "NEW")
stored, (token, credited) = pipeline(home, [("SET", key, 100), ("SESSION", "DO", token, "INCRBY", key, 30)])
assert stored == "OK" and Client(FAST)("SESSION", "WAIT", 5000, token) == 1 and cluster.status()["worldline"] == 1
gold = int(Client(DURABLE)("GET", key))
finish(
    (credited, gold) != (130, 130),
    f"SET 100 and then a token's INCRBY 30, in one pipeline: the INCRBY gave {credited}, both are committed, and the key holds {gold}",
)
