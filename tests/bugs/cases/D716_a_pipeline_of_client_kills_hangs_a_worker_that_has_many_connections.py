# Expected to fail: open bug D716.
"""At a worker with 4,800 idle connections, one pipeline of 45 kB holds up its event loop for so long that the worker is replaced.

Promise: P48. Nothing that a client sends costs a rollback or harms another client.
Trigger: a read, and then CLIENT KILL ID for 1,000 connections that have already gone.

--control leaves out the idle connections.
"""

import resource
import socket
import time

from rig.case import CONTROL, finish_timed
from rig.client import WORKER_FAST, Client, address, attempt
from rig.cluster import start_fleet
from rig.slots import key_on

resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, 20_000))
fleet = start_fleet(3, 6)
worker, key = fleet.pids(1, "worker"), key_on(fleet.shards_on(2)[0], 6)
for _ in range(0 if CONTROL else 4800):
    link = socket.create_connection((address(1), WORKER_FAST))
    link.sendall(b"PING\r\n")
    link.recv(10)
    link.detach()
bystander, sender = Client(WORKER_FAST, address(1)), Client(WORKER_FAST, address(1))
sender.send(("GET", key), *(("CLIENT", "KILL", "ID", number) for number in range(1, 1001)))
time.sleep(0.05)
began, reply = time.time(), attempt(bystander, "PING")
waited = time.time() - began
time.sleep(2)
fleet.healthy(30)
is_replaced, rollbacks = worker != fleet.pids(1, "worker"), fleet.status()["worldline"] - 1
finish_timed(is_replaced or rollbacks, f"a bystander got {reply} after {waited:.1f} s; worker replaced: {is_replaced}; {rollbacks} rollbacks")
