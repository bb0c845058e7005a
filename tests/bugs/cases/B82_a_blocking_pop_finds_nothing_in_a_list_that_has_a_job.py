"""Breaks P19, P16. The contract: "The surviving operations on each key are linearizable." Pausing a node may cost time, but never
a right answer. docs/clients.md: others wait for a woken waiter "unless it is silent for 250 ms".

Idle consumers wait with BLPOP at node 2, whose gateway has 8 threads, as it does by default on 16 cores. That gateway is paused. A job
is pushed at node 0, and confirmed. On the durable port of node 0, one client then sends LRANGE, BLPOP with a timeout of 1 s, and LRANGE.
Both reads show the job, and the pop between them gives nil. Redis would give it the job at once.

With --control nobody waits at the paused gateway.
"""

import os
import signal
import time

from rig.case import CONTROL, finish
from rig.client import DURABLE, Client
from rig.cluster import start_fleet

fleet = start_fleet(3, 6, {"gateway_threads": 8})
[gateway] = fleet.pids(2, "gateway")

consumers = [Client(DURABLE, "127.0.0.12") for _ in range(0 if CONTROL else 40)]
for consumer in consumers:
    consumer.send(("BLPOP", "jobs", 0))
client = Client(DURABLE, "127.0.0.10")
time.sleep(1)
os.kill(gateway, signal.SIGSTOP)
time.sleep(0.2)

assert client("RPUSH", "jobs", "job") == 1
before, popped, after = client("LRANGE", "jobs", 0, -1), client("BLPOP", "jobs", 1), client("LRANGE", "jobs", 0, -1)
assert fleet.status()["worldline"] == 1
finish(
    popped is None and before == after == [b"job"],
    f"one durable connection got {before} from LRANGE, then {popped} from BLPOP jobs 1, then {after} from LRANGE",
)
