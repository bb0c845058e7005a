"""After a cut, a machine runs the head of a pipeline that its client gave up, over a later write that was confirmed.

Promise: P16, cutting a node off "may cost time, but never a right answer". P36 and P85: an answer on the durable cluster port is final.
After a gap, a gateway "reads each connection to its end, before it starts or resends a write that has no token".

Trigger: A95's, but the SET is the first command of a pipeline of 400 kB. A machine is cut off from everyone. Default redis-py gives the
pipeline up, sends it to the new owner, and then sets the key again. All is confirmed. After the cut, the key has its older value.

--control sends the SET with one short command. --pause pauses the machine for 3 s instead, and gives the client a timeout of 1 s.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import redis
from rig.case import CONTROL, finish, need, sys
from rig.client import CLUSTER_DURABLE, address, settled
from rig.cluster import start_fleet
from rig.network import heal, silence
from rig.processes import signal_all
from rig.slots import key_at, slots, workers

PAUSES = "--pause" in sys.argv
ITEMS = 1 if CONTROL else 40
fleet = start_fleet(3, 12, etcd=True)
ranges = slots(0, CLUSTER_DURABLE)
keys = [key_at(ranges, workers(ranges)[2], f"equipped:{number}:") for number in range(4)]
clients = {key: redis.RedisCluster(address(0), CLUSTER_DURABLE, **({"socket_timeout": 1} if PAUSES else {})) for key in keys}
for key, client in clients.items():
    client.set(key, "fists")


def play(key):
    pipeline = clients[key].pipeline().set(key, "dagger")
    for item in range(ITEMS):
        pipeline.hset(f"items:{{{key}}}", item, "x" * (10 if CONTROL else 10_000))
    return [pipeline.execute()[0], clients[key].set(key, "sword"), clients[key].get(key)]


began, machine = time.time(), fleet.processes(2)
if PAUSES:
    signal_all(machine, signal.SIGSTOP)
else:
    silence(2)
replies = list(ThreadPoolExecutor(len(keys)).map(play, keys))
need(all(reply == [True, True, b"sword"] for reply in replies), f"the clients got {replies}")
time.sleep(max(0, began + 3 - time.time()))
heal()
signal_all(machine, signal.SIGCONT)
time.sleep(4 if PAUSES else 15)
values = settled(0, "MGET", *keys)
need(isinstance(values, list), f"the keys cannot be read: {values}")
finish(set(values) != {b"sword"}, f"each client had SET dagger and then SET sword confirmed; afterwards the keys held {values}")
