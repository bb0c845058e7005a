# Expected to fail: open bug E726.
"""In an outage, a connection that waits in BLPOP stays open and silent after CLIENT KILL, until the outage ends.

Promise: P326. A killed connection ends within 10 s.
Trigger: all but the gateway are paused, for long enough that the pop asks its shard again. Then its connection is killed.

--control pauses nothing.
"""

import signal
import time

from rig.case import CONTROL, finish_timed, need
from rig.client import DURABLE, Client, ask
from rig.cluster import start_up
from rig.processes import signal_all

cluster = start_up()
client = Client(DURABLE, timeout=14)
number = client("CLIENT", "ID")
paused = [] if CONTROL else [cluster.process.pid, *cluster.pids("coordinator"), *cluster.pids("worker")]
client.send(("BLPOP", "jobs", 0))
time.sleep(1.8)
signal_all(paused, signal.SIGSTOP)
time.sleep(1)
began = time.time()
need(ask("CLIENT", "KILL", "ID", number, port=DURABLE) == 1, "nothing was killed")
try:
    while client.socket.recv(1000):
        pass
except TimeoutError:
    finish_timed(True, f"the connection was still open after {time.time() - began:.1f} s")
finish_timed(False, f"the connection ended after {time.time() - began:.1f} s")
