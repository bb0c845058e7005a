"""One LPOP by another client makes a delayed chain's LREM too much work, so the chain stands in part.

Promise: "a write that could make one of its steps or pay-backs fail waits for it" (the contract, Chains; P73).

Trigger: a list of 8 million tickets has Ann's first, and again in the middle. Her chain pays to take one out, and waits for
a paused worker. Meanwhile another client pops the first ticket. The long lease only rules out a rollback.

With --control it pops the last.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import DURABLE, FAST, Client, is_refused
from rig.cluster import Cluster, start
from rig.slots import tags

cluster = start(Cluster("cluster", "--shards", 4, "--workers", 4, "--on-crash", "rollback", "--lease-ms", 15000, "--op-timeout-ms", 30000))
ANN, GUILD, SELLER, MARKET = range(4)
places, workers = tags(4), [cluster.worker_of(shard) for shard in range(4)]
need(len(set(workers)) == 4, "two shards share a worker")
gold, market = [tag + "gold" for tag in places], places[MARKET]
ann, other = Client(DURABLE), Client(FAST)
ann.many([("SET", key, 100) for key in gold])
tickets = market + "tickets"
for batch in range(80):
    length = ann("RPUSH", tickets, "bob" if batch % 40 else "ann", *[b"bob"] * 99_999)
need(length == 8_000_000, f"the list was not filled: {length}")

os.kill(workers[SELLER], signal.SIGSTOP)  # This pause only lets the checks pass first.
debits = [("DEBIT", gold[payer], 30) for payer in (ANN, GUILD)]
ann.send(("MULTI", "CHAIN"), *debits, ("INCRBY", gold[SELLER], 60), ("LREM", tickets, 1, "ann"), ("EXEC",))
time.sleep(0.5)
os.kill(workers[GUILD], signal.SIGSTOP)
os.kill(workers[SELLER], signal.SIGCONT)
if not until(lambda: other.many([("GET", gold[ANN]), ("GET", gold[SELLER])]) == [b"70", b"100"], 1):
    no_scene("the pauses did not fall where they should")
other.send(("RPOP" if CONTROL else "LPOP", tickets))
time.sleep(1)
os.kill(workers[GUILD], signal.SIGCONT)
reply = [ann.read() for _ in range(6)][-1]
finish(isinstance(reply, list) and is_refused(reply[-1]), f"Ann has {ann('GET', gold[ANN])} gold, and is told {reply}")
