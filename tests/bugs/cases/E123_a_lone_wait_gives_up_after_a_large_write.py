"""Promise: `SESSION WAIT` ends when its session is committed or its time is up. Only a wait in a pipeline that has written is cut short.

The coordinator is paused for 8 s, so commits stall. A client of the fast port writes with a token, and then sends a plain SET
with a value of 2 KB, and reads the reply. It sends the token's wait by itself, which fails with TRYAGAIN after 4.5 s.

With --control the value has 20 bytes.
"""

import os
import signal
import threading
import time

from rig.case import CONTROL, finish_timed
from rig.client import FAST, Client, next_token
from rig.cluster import Cluster

cluster = Cluster("cluster", "--nodes", 3, "--copies", 2, "--workers", 3, "--shards", 6)
assert cluster.start() and cluster.healthy()
client, (coordinator,) = Client(FAST), cluster.pids("coordinator")
token = client("SESSION", "NEW")
assert client("GET", "inventory") is None

os.kill(coordinator, signal.SIGSTOP)
resume = threading.Timer(8, os.kill, (coordinator, signal.SIGCONT))
resume.start()
token = next_token(client("SESSION", "DO", token, "INCR", "gold"))
assert client("SET", "inventory", "x" * (20 if CONTROL else 2000)) == "OK"
time.sleep(0.2)
began, reply = time.time(), client("SESSION", "WAIT", 20_000, token)
resume.cancel()
finish_timed(reply != 1, f"a lone wait gave {reply} after {time.time() - began:.1f} s, in a stall of 8 s")
