"""Promise: "`PUBLISH` counts this gateway's subscribers" (docs/clients.md, Messages), and a chain's "reply has each command's reply".

Trigger: no fault. Gateway 0 has three subscribers, and gateway 1 has none. A `PUBLISH` in a chain gives the count of whichever gateway
last sent that shard an ordinary request, or 0 if none has. So a caller is told that nobody heard it when three did, or the reverse.
The control puts the same `PUBLISH` in a plain `MULTI`.
"""

from rig.case import CONTROL, finish, no_scene
from rig.client import DURABLE, Client, chain_of
from rig.cluster import Cluster, start

start(Cluster("a", "--nodes", 2, "--workers", 2, "--shards", 8))
subscribers = [Client(DURABLE, "127.0.0.10") for _ in range(3)]
for subscriber in subscribers:
    subscriber("SUBSCRIBE", "news")
clients, wrong = [Client(DURABLE, f"127.0.0.1{node}") for node in (0, 1)], []
for node, expected in [(0, 3), (1, 0)]:
    clients[1 - node]("GET", "{news}unrelated")
    steps = ("INCR", "trades"), ("PUBLISH", "news", "sold")
    replies = clients[node].many([("MULTI",), *steps, ("EXEC",)] if CONTROL else [chain_of(*steps)])[-1]
    if not isinstance(replies, list):
        no_scene(f"it was refused: {replies}")
    if replies[1] != expected:
        wrong.append(f"gateway {node} has {expected} subscribers and said {replies[1]}")
finish(bool(wrong), "; ".join(wrong) or "both counts were right")
