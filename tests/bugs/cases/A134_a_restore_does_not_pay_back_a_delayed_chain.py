"""A restore leaves chains in part that the cluster itself pays back: the buyer has paid, and has nothing. Sibling of A128.

Promise: a chain is whole or absent, "also in a restored backup" (P73). After a restore "every chain is finished or paid back" (P60).

Trigger: buyers take offers that have a deadline, with debits and `INCRBY seller; RENAME offer owned; PERSIST owned`. The sellers' disk
fills up, so some chains wait after their debits, and their offers expire. The operator takes a backup, and restores it into a new cluster.

In the control the deadlines are a day away.
"""

import itertools
import os
import random
import time

from rig.case import CONTROL, TMP, finish, in_background, need, say, until
from rig.cluster import Fleet
from rig.processes import sh
from rig.slots import tags

LIFE_S = 5
fleet, numbers, trades, stopped = Fleet("fleet", 3, shards=3, copies=1), itertools.count(), [], []
os.makedirs(disk := fleet.data_dir(2))
sh(f"mount -t tmpfs -o size=64m tmpfs {disk}")
need(fleet.start().healthy(60), "the cluster did not start")
places = [tags(3)[fleet.shards_on(node)[0]] for node in (0, 2, 1)]


def buy() -> None:
    client = fleet.client()
    while not stopped:
        time.sleep(random.random() / 50)
        number = next(numbers)
        buyer, seller, market = (f"{tag}{number}" for tag in places)
        offer, owned = market + "offer", market + "owned"
        trades.append((buyer, seller, owned))
        client.many([("SET", buyer, 30), ("SET", offer, "sword", "EX", 86400 if CONTROL else LIFE_S)])
        debits = [("DEBIT", buyer, 30), *[("DEBIT", f"{(market, buyer)[part % 2]}part{part}", 1) for part in range(16)]]
        client.many([("SET", key, 1) for _, key, _ in debits[1:]])
        client.chain(*debits, ("INCRBY", seller, 30), ("RENAME", offer, owned), ("PERSIST", owned))


def in_part(cluster: Fleet) -> list[tuple[str, str, str]]:
    client = cluster.client()
    states = [client.many([("GET", key) for key in trade]) for trade in trades]
    return [trade for trade, state in zip(trades, states) if state[0] == b"0" and state[2] is None]


threads = [in_background(buy) for _ in range(64)]
time.sleep(0.5)
sh(f"cat /dev/zero > {disk}/filler 2>/dev/null || true")
need(until(lambda: "serving only reads" in str(fleet.complaints()), 30), "the disk did not count as full")
stopped.append(True)
for thread in threads:
    thread.join()
time.sleep(LIFE_S + 2)
reader = fleet.client()
trades = need([trade for trade in in_part(fleet) if reader("GET", trade[1]) is None], "no chain was waiting after its debits")
status, words = fleet.run("backup", f"{TMP}/backup")
need(status == 0, words)
os.remove(f"{disk}/filler")
need(fleet.healthy(60) and until(lambda: not in_part(fleet), 20), "the cluster itself left a chain in part")
fleet.stop()

restored = Fleet("restored", 1, shards=3).start()
need(restored.healthy(60), "the new cluster did not start")
status, words = restored.run("restore", f"{TMP}/backup")
need(status == 0, words)
say(*words.splitlines()[:2])
robbed = len(in_part(restored))
finish(robbed, f"of {len(trades)} chains that had run only debits, none stands in part in the cluster, and {robbed} in its backup")
