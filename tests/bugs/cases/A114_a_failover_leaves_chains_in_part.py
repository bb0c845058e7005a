"""A failover, even with no rollback, leaves chains in part: the buyer pays and gets nothing.

Promise: a chain is whole or absent (P73), and "a write that could make one of its steps or pay-backs fail waits for it".

Trigger: buyers send `DEBIT buyer; INCRBY seller; RPUSH parcels sword`, while workers are killed in turn. Rivals keep making those lists
into strings, and deleting them.

With --control nothing is killed. With `--variant drain` the nodes are drained instead, which must hold.
"""

import itertools
import os
import random
import signal
import sys
import time

from rig.case import CONTROL, finish, in_background, need, no_scene, say
from rig.client import DURABLE, FAST, Client, address, is_refused
from rig.cluster import start_fleet
from rig.slots import tags

fleet = start_fleet(4, 8, {"lease_ms": 3000})
places, replies, stopped = tags(8), [], []
fleet.client().many([("SET", tag + "gold", 10**9) for tag in places])
worldline = fleet.status()["worldline"]


def buy() -> None:
    client = Client(DURABLE, address(0))
    while not stopped:
        buyer, seller, market = random.sample(places, 3)
        take = ("RPUSH", market + "parcels", "sword")
        replies.append(client.chain(("DEBIT", buyer + "gold", 30), ("INCRBY", seller + "gold", 30), take))


def spoil() -> None:
    client = Client(FAST, address(0))
    while not stopped:
        parcels = random.choice(places) + "parcels"
        client("SET", parcels, "junk")
        time.sleep(0.005)
        client("DEL", parcels)


def in_part() -> list[object]:
    return [it for it in replies if isinstance(it, list) and any(map(is_refused, it))]


threads = [in_background(work) for work in [buy] * 96 + [spoil] * 4]
end = time.time() + (15 if CONTROL else 90)
for node in itertools.cycle([1, 2, 3]):
    time.sleep(0.5)
    if time.time() > end or in_part():
        break
    if CONTROL:
        continue
    if "--drain" not in sys.argv:
        os.kill(fleet.pids(node, "worker")[0], signal.SIGKILL)
        time.sleep(0.3)
    else:
        for flags in [], ["--undo"]:
            code, said = fleet.run("drain", node, *flags)
            need(code == 0, said)
    if not fleet.healthy():
        no_scene("the cluster did not become healthy")
    say(f"node {node} is done")
stopped.append(True)
for thread in threads:
    thread.join()
whole = sum(isinstance(it, list) for it in replies) - len(in_part())
need(whole, "nothing was bought")
rollbacks = fleet.status()["worldline"] - worldline
gold = sum(int(fleet.client()("GET", tag + "gold")) - 10**9 for tag in places)
finish(
    in_part() or gold,
    f"{len(in_part())} chains stand in part and {whole} are whole, after {rollbacks} rollbacks; gold is off by {gold}: {in_part()[:1]}",
)
