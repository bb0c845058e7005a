"""Python's blocking client waits 10 s for a silent worker if its command is large, such as a saved game of 200 KB.

Promise: it leaves a silent server in about 1.25 s.
Trigger: one machine of three goes silent, on a network with Ethernet's packet size. The cluster has moved its shards before the call
begins, and the client has its default settings.

The control's value has 100 bytes.
"""

import subprocess
import time

import tidemark
from rig.case import CONTROL, finish_timed, need, until
from rig.client import PORT, address, durable
from rig.cluster import start_fleet
from rig.network import silence
from rig.slots import key_on

subprocess.run("ip link set lo mtu 1500", shell=True, check=True)
fleet, size = start_fleet(3, 6, etcd=False), 100 if CONTROL else 200_000
keys = [key_on(shard, 6) for shard in range(6)]
key = next(key for key, shard in zip(keys, fleet.status()["shards"]) if shard["node"] == 2)
session = tidemark.Client(*(f"redis://{address(node)}:{PORT}" for node in range(3))).session()
for _ in range(5):
    session.set(key, 1)
    session.wait_committed()
silence(2)
fleet.kill(2)
need(until(lambda: all(isinstance(it, int) for it in durable(0).many([("INCR", key) for key in keys])), 40), "the shards did not move")
began = time.time()
session.set(key, "x" * size)
took = time.time() - began
finish_timed(took > 5, f"with every shard serving again, a SET of {size} bytes took {took:.1f} s")
