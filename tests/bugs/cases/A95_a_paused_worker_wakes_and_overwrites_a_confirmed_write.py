"""A machine that was paused wakes up, and carries an abandoned SET to its shard's new owner, over a later write that was confirmed.

Promise: P16, pausing a node "may cost time, but never a right answer". P36 and P85: an answer on the durable cluster port is final.
The contract lets a resent command run twice, "as with Redis Cluster". But Valkey's cluster keeps the later value, and here the
worker can tell: its lease has run out, and its client has hung up.

Trigger: one machine pauses for longer than redis-py's timeout of 5 s. RedisCluster, with default settings, sends SET k old to it,
gives up, resends it to the new owner, and then sets k to new. Both calls return True. Seconds later the key holds old.

--control kills the machine, and so leaves out its waking.
--cut cuts the machine off from everyone instead. The client's kernel then delivers the abandoned SET as the cut heals.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import redis
from rig.case import CONTROL, finish, no_scene, sys
from rig.client import CLUSTER_DURABLE, DURABLE, Client, Err, address
from rig.cluster import start_fleet
from rig.network import heal, nft
from rig.slots import key_at, slots, workers

CUTS = "--cut" in sys.argv
fleet = start_fleet(3, 12, etcd=True)
ranges = slots(0, CLUSTER_DURABLE)
players = [
    (redis.RedisCluster(address(0), CLUSTER_DURABLE), key_at(ranges, workers(ranges)[2], f"equipped:{number}:")) for number in range(10)
]
for client, key in players:
    client.set(key, "fists")


def signal_machine(number):
    for pid in fleet.processes(2):
        os.kill(pid, number)


def play(number):
    client, key = players[number]
    time.sleep(number / 10)
    return [client.set(key, "dagger"), client.set(key, "sword"), client.get(key)]


if CUTS:
    nft(
        "table ip cut "
        "{ chain in { type filter hook input priority 0; ip saddr %s ip daddr != %s drop; ip daddr %s ip saddr != %s drop; }; }"
        % ((address(2),) * 4)
    )
else:
    signal_machine(signal.SIGSTOP)
replies = list(ThreadPoolExecutor(len(players)).map(play, range(len(players))))
if any(reply != [True, True, b"sword"] for reply in replies):
    no_scene(f"the clients got {replies}")
time.sleep(1)
if CONTROL:
    fleet.kill(2)
    heal()
    fleet.start(2)
elif CUTS:
    heal()
else:
    signal_machine(signal.SIGCONT)
time.sleep(15 if CUTS else 4)
fleet.healthy()
values = Client(DURABLE, address(0))("MGET", *(key for _, key in players))
if isinstance(values, Err):
    no_scene(values)
finish(
    set(values) != {b"sword"},
    f"each client had SET dagger and then SET sword confirmed; once the machine was back, "
    f"{values.count(b'dagger')} of {len(values)} keys held dagger",
)
