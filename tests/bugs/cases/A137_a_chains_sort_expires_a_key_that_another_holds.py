"""Another chain's `SORT ... GET` expires a key that a delayed chain holds, so that chain pays for nothing.

Promise: a chain is whole or absent (P73). Once a held key's deadline passes, "every command that meets that key waits for the chain".

Trigger: Ann's chain for an offer has run one debit, and waits for a paused worker until the offer is due.
Another chain then lists the offers with `SORT ... GET offer:* STORE`.
A short pause of the seller's worker only lets the checks pass first, and the long lease only rules out a rollback.

With --control that `SORT` is in no chain.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, no_scene, say, until
from rig.client import DURABLE, FAST, Client
from rig.cluster import Cluster, start
from rig.slots import tags

cluster = start(Cluster("cluster", "--shards", 4, "--workers", 4, "--on-crash", "rollback", "--lease-ms", 15000, "--op-timeout-ms", 30000))
ANN, GUILD, SELLER, MARKET = range(4)
places, workers = tags(4), [cluster.worker_of(shard) for shard in range(4)]
need(len(set(workers)) == 4, "two shards share a worker")
gold, market = [tag + "gold" for tag in places], places[MARKET]
offer, owned = market + "offer:1", market + "ann"
ann, lister = Client(DURABLE), Client(FAST)
ann.many([("SET", key, 100) for key in gold] + [("RPUSH", market + "ids", 1)])

ann("SET", offer, "sword", "PX", 2000)
began = time.time()
os.kill(workers[SELLER], signal.SIGSTOP)
debits = [("DEBIT", gold[payer], 30) for payer in (ANN, GUILD)]
ann.send(("MULTI", "CHAIN"), *debits, ("INCRBY", gold[SELLER], 60), ("RENAME", offer, owned), ("PERSIST", owned), ("EXEC",))
time.sleep(0.5)
os.kill(workers[GUILD], signal.SIGSTOP)
os.kill(workers[SELLER], signal.SIGCONT)
if not until(lambda: lister.many([("GET", gold[ANN]), ("GET", gold[SELLER])]) == [b"70", b"100"], 1):
    no_scene("the pauses did not fall where they should")
time.sleep(max(0, began + 3.5 - time.time()))

sort = ("SORT", market + "ids", "GET", market + "offer:*", "STORE", market + "listing")
lister.send(*([sort] if CONTROL else [("MULTI", "CHAIN"), sort, ("EXEC",)]))
time.sleep(1)
os.kill(workers[GUILD], signal.SIGCONT)
say("Ann is told", [ann.read() for _ in range(7)][-1])

earned, swords = int(ann("GET", gold[SELLER])) - 100, ann("EXISTS", owned)
finish(earned != 60 * swords, f"the seller got {earned} gold for {swords} swords")
