"""A chain's `SORT ... GET` copies a value whose deadline passed before it was sent, if another chain holds that key.

Promise: "A key lives until its deadline and no longer" (P43). Once a held key's deadline passes, "every command that meets that
key waits for the chain" (the contract, Chains).

Trigger: Ann's chain, which only copies an offer, waits for a paused worker. A second after the offer's deadline, another chain
lists the offers. The long lease only rules out a rollback.

With --control that `SORT` is in no chain.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import DURABLE, FAST, Client
from rig.cluster import Cluster, start
from rig.slots import tags

cluster = start(Cluster("cluster", "--shards", 4, "--workers", 4, "--on-crash", "rollback", "--lease-ms", 15000, "--op-timeout-ms", 30000))
ANN, GUILD, SELLER, MARKET = range(4)
places, workers = tags(4), [cluster.worker_of(shard) for shard in range(4)]
need(len(set(workers)) == 4, "two shards share a worker")
gold, market = [tag + "gold" for tag in places], places[MARKET]
ann, other = Client(DURABLE), Client(FAST)
ann.many([("SET", key, 100) for key in gold])
ann.many([("RPUSH", market + "ids", 1), ("SET", market + "offer:1", "sword", "PX", 2000)])

os.kill(workers[SELLER], signal.SIGSTOP)  # This pause only lets the checks pass first.
debits = [("DEBIT", gold[payer], 30) for payer in (ANN, GUILD)]
ann.send(("MULTI", "CHAIN"), *debits, ("INCRBY", gold[SELLER], 60), ("COPY", market + "offer:1", market + "seen"), ("EXEC",))
time.sleep(0.5)
os.kill(workers[GUILD], signal.SIGSTOP)
os.kill(workers[SELLER], signal.SIGCONT)
if not until(lambda: other.many([("GET", gold[ANN]), ("GET", gold[SELLER])]) == [b"70", b"100"], 1):
    no_scene("the pauses did not fall where they should")
time.sleep(2.5)

sort = ("SORT", market + "ids", "GET", market + "offer:*", "STORE", market + "listing")
other.send(*(commands := [sort] if CONTROL else [("MULTI", "CHAIN"), sort, ("EXEC",)]))
time.sleep(1)
os.kill(workers[GUILD], signal.SIGCONT)
reply = [other.read() for _ in commands][-1]
need(reply in (1, [1]) or "by a pattern" in str(reply), "the SORT failed")
listing, offer = other("LRANGE", market + "listing", 0, -1), other("GET", market + "offer:1")
finish(listing == [b"sword"], f"the listing is {listing}, and the offer is {offer}")
