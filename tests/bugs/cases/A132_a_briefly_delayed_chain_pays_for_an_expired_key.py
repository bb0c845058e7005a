"""A chain that is delayed for two seconds is not checked again, so it pays for a key that has expired meanwhile.

Promise: a chain is whole or absent (P73).

Trigger: an offer has 2 s left. Ann's chain for it has two debits, and the second waits 2.3 s for a worker that is paused.
A short pause of the seller's worker only lets the checks pass first, and the long lease only rules out a rollback.

With --control the wait takes 4 s.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, no_scene, say
from rig.client import DURABLE, FAST, Client
from rig.cluster import Cluster, start
from rig.slots import tags

cluster = start(Cluster("cluster", "--shards", 4, "--workers", 4, "--on-crash", "rollback", "--lease-ms", 6000, "--op-timeout-ms", 30000))
ANN, GUILD, SELLER, MARKET = range(4)
places, workers = tags(4), [cluster.worker_of(shard) for shard in range(4)]
need(len(set(workers)) == 4, "two shards share a worker")
gold, offer, owned = [tag + "gold" for tag in places], places[MARKET] + "offer", places[MARKET] + "ann"
ann, reader = Client(DURABLE), Client(FAST)
ann.many([("SET", key, 100) for key in gold])

began = time.time()
reader("SET", offer, "sword", "PX", 2000)
os.kill(workers[SELLER], signal.SIGSTOP)
debits = [("DEBIT", gold[payer], 30) for payer in (ANN, GUILD)]
ann.send(("MULTI", "CHAIN"), *debits, ("INCRBY", gold[SELLER], 60), ("RENAME", offer, owned), ("PERSIST", owned), ("EXEC",))
time.sleep(0.3)
os.kill(workers[GUILD], signal.SIGSTOP)
os.kill(workers[SELLER], signal.SIGCONT)
time.sleep(max(0, began + (4 if CONTROL else 2.3) - time.time()))
seen = reader.many([("GET", gold[ANN]), ("GET", gold[SELLER])])
os.kill(workers[GUILD], signal.SIGCONT)
say("before the pause ended, Ann's gold and the seller's were", seen)
say("Ann is told", [ann.read() for _ in range(7)][-1])

earned, swords = int(ann("GET", gold[SELLER])) - 100, ann("EXISTS", owned)
if seen != [b"70", b"100"]:
    no_scene("the pauses did not fall where they should")
finish(earned != 60 * swords, f"the seller got {earned} gold for {swords} swords, though only a debit had run when the offer expired")
