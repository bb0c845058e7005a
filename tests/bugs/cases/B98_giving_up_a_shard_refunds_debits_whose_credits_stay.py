"""After `accept lost-shards`, a chain pays back its debit on one sound shard while its credit on another sound shard stays.
Restoring the `backup --without` that the guide has you take first does the same.

Promise: the command's warning: "The other shards keep all that they have", and chains "keep only their other steps". P8 and
P74 among the sound shards: a chain that is paid back has run nothing after its conditions.

Trigger: a shard is lost while a chain is unfinished whose second debit was there, and whose first credit has run elsewhere. Any busy
cluster has such chains. Here one is held at that point by pausing the worker of its last step, once that has checked the chain.

With --control the chain has finished before the shard is lost.
"""

import os
import shutil
import signal
import time

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import PORT, chain_of, durable
from rig.cluster import Fleet
from rig.slots import key_on

fleet = Fleet("cluster", 4, {"lease_ms": 3000}, shards=4, copies=1).start()
need(fleet.healthy(), "the cluster did not start")
anns_gold, anns_items, bobs_items, bobs_gold = (key_on(shard, 4) for shard in range(4))
trade = [["DEBIT", anns_gold, 30], ["HDEBIT", bobs_items, "sword", 1], ["HINCRBY", anns_items, "sword", 1], ["INCRBY", bobs_gold, 30]]


def ann(fleet):
    return tuple(int(it or 0) for it in fleet.client().many([["GET", anns_gold], ["HGET", anns_items, "sword"]]))


def stop_midway():
    """Node 1 holds up the chain's checks until node 3 has been paused."""
    client, [gate], [last] = fleet.client(0), fleet.pids(1, "worker"), fleet.pids(3, "worker")
    client.many([["SET", anns_gold, 100], ["HSET", bobs_items, "sword", 1], ["DEL", anns_items]])
    os.kill(gate, signal.SIGSTOP)
    client.send(chain_of(*trade))
    time.sleep(0.25)
    if not CONTROL:
        os.kill(last, signal.SIGSTOP)
    os.kill(gate, signal.SIGCONT)
    if until(lambda: durable(0).many([["GET", anns_gold], ["HGET", anns_items, "sword"]]) == [b"70", b"1"], 1, 0.01):
        return True
    os.kill(last, signal.SIGCONT)
    until(lambda: fleet.healthy() and not fleet.status()["chains"]["unfinished"], 30)
    return False


need(until(stop_midway, 60), "Ann has not paid and got her sword")
fleet.kill(3)
fleet.kill(2)
shutil.rmtree(f"{fleet.dir}/2")
fleet.start(*{2, 3} - set(fleet.running))
need(until(lambda: fleet.run("accept", "disk", 2, "--yes")[0] == 0, 30), "the empty disk was not accepted")
need(until(lambda: "No copy has it" in str(fleet.complaints()), 30), "the shard is not called lost")
need(fleet.run("backup", f"{TMP}/rest", "--without", 2)[0] == 0, "the backup failed")
need(fleet.run("accept", "lost-shards", "--yes")[0] == 0 and fleet.healthy(), "the shard was not given up")
time.sleep(2)

other = Fleet("other", 1, shards=4, port=PORT + 1000).start()
need(other.healthy() and other.run("restore", f"{TMP}/rest")[0] == 0, "the backup was not restored")
here, there = ann(fleet), ann(other)
finish(
    (100, 1) in (here, there),
    f"on the sound shards Ann had (gold, swords) = (70, 1). She has {here} after `accept lost-shards`, and {there} in the restored backup",
)
