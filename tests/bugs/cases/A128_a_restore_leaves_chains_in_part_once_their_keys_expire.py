"""A restore leaves chains in part that were whole in the cluster: the buyer has paid, and has nothing.

Promise: a chain is whole or absent, "also in a restored backup" (P73). After a restore "every chain is finished or paid back" (P60).

Trigger: no fault. Buyers take offers that have a deadline, with `DEBIT buyer; INCRBY seller; RENAME offer owned; PERSIST owned`.
Each chain is whole long before its offer's deadline. Backups are taken meanwhile, and restored after those deadlines.

With --control the deadlines are a day away.
"""

import itertools
import random
import time

from rig.case import CONTROL, TMP, finish, in_background, need, no_scene, say
from rig.client import DURABLE, Client, is_refused
from rig.cluster import Cluster, start
from rig.slots import tags

LIFE_S = 10
cluster = start(Cluster("cluster", "--shards", 8, "--workers", 4))
places, numbers, trades, replies, stopped = tags(8), itertools.count(), [], [], []


def buy() -> None:
    client = Client(DURABLE)
    while not stopped:
        number = next(numbers)
        buyer, seller, market = (f"{tag}{number}" for tag in random.sample(places, 3))
        offer, owned = market + "offer", market + "owned"
        trades.append((buyer, seller, owned))
        client.many([("SET", buyer, 30), ("SET", offer, "sword", "EX", 86400 if CONTROL else LIFE_S)])
        replies.append(client.chain(("DEBIT", buyer, 30), ("INCRBY", seller, 30), ("RENAME", offer, owned), ("PERSIST", owned)))


threads = [in_background(buy) for _ in range(64)]
backups = [f"{TMP}/backup-{number}" for number in range(16)]
time.sleep(0.3)
for backup in backups:
    code, said = cluster.run("backup", backup)
    need(code == 0, said)
stopped.append(True)
for thread in threads:
    thread.join()
if any(is_refused(reply) or any(map(is_refused, reply)) for reply in replies):
    no_scene("a chain failed in the first cluster")
cluster.stop()
time.sleep(0 if CONTROL else LIFE_S)

in_part, unfinished = 0, 0
for number, backup in enumerate(backups):
    restored = start(Cluster(f"restored-{number}", "--shards", 8, "--workers", 2))
    code, said = restored.run("restore", backup)
    need(code == 0, said)
    unfinished += "unfinished chains" in said
    client = Client(DURABLE)
    states = [client.many([("GET", key) for key in trade]) for trade in trades]
    robbed = [state for state in states if state[0] == b"0" and state[2] is None]
    in_part += len(robbed)
    say(f"backup {number}: {len(robbed)} buyers have paid for nothing", *said.splitlines()[:1])
    restored.stop()
need(unfinished, "no backup had an unfinished chain")
finish(in_part, f"all {len(replies)} chains were whole, but {in_part} stand in part in {len(backups)} restored backups")
