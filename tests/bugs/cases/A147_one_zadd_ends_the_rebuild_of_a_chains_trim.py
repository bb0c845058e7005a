"""One ZADD by another client makes a delayed chain's trim too much work, so the chain stands in part.

Promise: "a write that could make one of its steps or pay-backs fail waits for it" (the contract, Chains; P73).

Trigger: a sorted set has 600,001 old offers and 300,000 shorter new ones. A chain pays, and removes the old ones, which is done by rebuilding
the rest. While it waits for a paused worker, another client adds one offer, so the old ones must go one by one.
The long lease only rules out a rollback.

With --control that client changes the score of an offer that stays.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import DURABLE, FAST, Client, is_refused
from rig.cluster import Cluster, start
from rig.slots import tags


def offer(at: int) -> str:
    return str(at).ljust(200 if at <= 2 * KEPT else 100)


cluster = start(Cluster("cluster", "--shards", 4, "--workers", 4, "--on-crash", "rollback", "--lease-ms", 15000, "--op-timeout-ms", 30000))
ANN, GUILD, SELLER, MARKET = range(4)
places, workers = tags(4), [cluster.worker_of(shard) for shard in range(4)]
need(len(set(workers)) == 4, "two shards share a worker")
gold, market = [tag + "gold" for tag in places], places[MARKET]
ann, other = Client(DURABLE), Client(FAST)
ann.many([("SET", key, 100) for key in gold])
offers, KEPT = market + "offers", 300_000
for first in range(0, 3 * KEPT + 1, 10_000):
    ann("ZADD", offers, *(word for at in range(first, min(first + 10_000, 3 * KEPT + 1)) for word in (at, offer(at))))
need(ann("ZCARD", offers) == 3 * KEPT + 1, "the set was not filled")

os.kill(workers[SELLER], signal.SIGSTOP)  # This pause only lets the checks pass first.
debits = [("DEBIT", gold[payer], 30) for payer in (ANN, GUILD)]
ann.send(("MULTI", "CHAIN"), *debits, ("INCRBY", gold[SELLER], 60), ("ZREMRANGEBYSCORE", offers, 0, 2 * KEPT), ("EXEC",))
time.sleep(0.5)
other("ZCARD", offers)  # It is answered after the check.
os.kill(workers[GUILD], signal.SIGSTOP)
os.kill(workers[SELLER], signal.SIGCONT)
if not until(lambda: other.many([("GET", gold[ANN]), ("GET", gold[SELLER])]) == [b"70", b"100"], 3):
    no_scene("the pauses did not fall where they should")
other.send(("ZADD", offers, 4 * KEPT, offer(3 * KEPT) if CONTROL else "new"))
time.sleep(1)
os.kill(workers[GUILD], signal.SIGCONT)
reply = [ann.read() for _ in range(6)][-1]
need(isinstance(reply, list), f"the chain was refused: {reply}")
finish(is_refused(reply[-1]), f"Ann has {ann('GET', gold[ANN])} gold, and is told {reply}")
