"""Promise: a worker stays near `max_memory` (P45; docs/operations.md, Size the machines), and nothing that a client sends harms another
(P48).

Trigger: no fault. Clients `WATCH` keys, find that there is nothing to change, and `UNWATCH`. Each such key leaves about 500 bytes on its
shard for ten minutes, even once its connection has closed, and `max_memory` counts none of it. A worker of 32 shards, as the defaults
give, takes 1 GiB with no data and a limit of 32 MiB. That needs 3,500 such keys a second for ten minutes, or one client for a few
seconds.
The control ends each watch with an empty transaction.
"""

import socket
import time

from rig.case import CONTROL, finish_timed
from rig.client import FAST, Client
from rig.cluster import Cluster, counted_mib, start
from rig.processes import anonymous_mib

cluster = start(Cluster("a", "--shards", 32, "--workers", 1, "--max-memory", "32MiB"))
worker, client = cluster.worker_of(0), Client(FAST)
before, ending = anonymous_mib(worker), [("MULTI",), ("EXEC",)] if CONTROL else [("UNWATCH",)]
for batch in range(2000):
    watches = [("WATCH", *[f"{{player{batch}:{number}}}{item}" for item in range(10)]) for number in range(100)]
    client.many([command for watch in watches for command in (watch, *ending)])
client.socket.shutdown(socket.SHUT_RDWR)
time.sleep(5)
after = anonymous_mib(worker)
finish_timed(
    after > before + 256,
    f"with no key and no client, under a limit of 32 MiB, the worker went from {before} to {after} MiB, "
    f"and counts {counted_mib(cluster):.1f}",
)
