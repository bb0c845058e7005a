"""Promise: docs/clients.md: WAITAOF "waits for the commit", gives [0, 0] only "if its time is up", and "a timeout of 0 is no limit".
Only a wait in a pipeline that has written is cut short, so the guide says: "Send a long KEYS, FLUSHALL or wait by itself."

A client of the fast port sends SET with a value of 2 KB, and reads the reply. It then sends WAITAOF 1 0 0 by itself. The coordinator is
paused for 8 s just before, so commits stall. The wait fails with TRYAGAIN after 4.5 s. After a short value it waits, and gives [1, 1].

With --control the value has 20 bytes.
"""

import os
import signal
import threading
import time

from rig.case import CONTROL, finish_timed
from rig.client import FAST, Client
from rig.cluster import Cluster

cluster = Cluster("cluster", "--nodes", 3, "--copies", 2, "--workers", 3, "--shards", 6)
assert cluster.start() and cluster.healthy()
client, (coordinator,) = Client(FAST), cluster.pids("coordinator")
assert client("GET", "inventory") is None

os.kill(coordinator, signal.SIGSTOP)
resume = threading.Timer(8, os.kill, (coordinator, signal.SIGCONT))
resume.start()
assert client("SET", "inventory", "x" * (20 if CONTROL else 2000)) == "OK"
time.sleep(0.2)
began, reply = time.time(), client("WAITAOF", 1, 0, 0)
resume.cancel()
finish_timed(reply != [1, 1], f"a lone WAITAOF 1 0 0 gave {reply} after {time.time() - began:.1f} s, in a stall of 8 s")
