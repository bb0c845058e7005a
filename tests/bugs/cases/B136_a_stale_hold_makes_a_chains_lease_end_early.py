"""After a worker's crash, a chain's step runs as of an earlier chain's check, so the lease that it buys ends early.

Promise: a key lives until its deadline, through rollbacks and restarts (P43). A step "runs as of its check".

Trigger: Bob's chain rents a stall, and is answered. His worker then hangs. Four seconds later Ann's chain rents that stall
for a minute, and the stall's worker crashes between her debit and her step.
The other pauses only place that crash, and the long lease only keeps Bob's worker from being replaced.

With --control Bob rents another stall.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, no_scene, say, until
from rig.client import DURABLE, Client
from rig.cluster import Cluster, start
from rig.slots import tags

RENT_MS = 60_000
cluster = start(Cluster("cluster", "--shards", 5, "--workers", 5, "--on-crash", "rollback", "--lease-ms", 15000, "--op-timeout-ms", 40000))
ANN, GUILD, OWNER, MARKET, BOB = range(5)
places, workers = tags(5), [cluster.worker_of(shard) for shard in range(5)]
need(len(set(workers)) == 5, "two shards share a worker")
gold, stall = [tag + "gold" for tag in places], places[MARKET] + "stall"
ann, bob = Client(DURABLE, timeout=60), Client(DURABLE)
ann.many([("SET", key, 100) for key in gold])

rented = bob.chain(("DEBIT", gold[BOB], 30), ("SET", stall + "2" * CONTROL, "bob", "GET", "PX", 1000))
os.kill(workers[BOB], signal.SIGSTOP)
need(rented == [70, None], f"Bob is told {rented}")
time.sleep(4)

os.kill(workers[OWNER], signal.SIGSTOP)
sent_ms, debits = time.time() * 1000, [("DEBIT", gold[payer], 30) for payer in (ANN, GUILD)]
ann.send(("MULTI", "CHAIN"), *debits, ("INCRBY", gold[OWNER], 60), ("SET", stall, "ann", "GET", "PX", RENT_MS), ("EXEC",))
time.sleep(0.5)
os.kill(workers[GUILD], signal.SIGSTOP)
os.kill(workers[OWNER], signal.SIGCONT)
if not until(lambda: Client(DURABLE)("GET", gold[ANN]) == b"70", 3):
    no_scene("the pauses did not fall where they should")
os.kill(workers[MARKET], signal.SIGKILL)
time.sleep(2)
for shard in GUILD, BOB:
    os.kill(workers[shard], signal.SIGCONT)

reply = [ann.read() for _ in range(6)][-1]
say("Ann is told", reply)
need(reply == [70, 70, 160, None], "Ann's chain did not run")
life_ms = ann("PEXPIRETIME", stall) - sent_ms
finish(life_ms < RENT_MS - 100, f"a lease of {RENT_MS} ms ends {life_ms:.0f} ms after its chain was sent")
