"""A rollback opens a refused chain again, beside the rival that has taken its hold. One pays and gets nothing.

Promise: a chain is whole or absent (P73), and a write that waits for a chain "does so through any move, failover or rollback".

Trigger: Ann's chain buys a free key with two debits, to make a list of it. The second fails, since somebody has just spent that balance, so she is
paid back. Bob's chain then begins to buy it for a set. A crash takes back the spending. Short pauses only order the steps.

With --control nobody spends the balance. The pauses and the crash are the same.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, no_scene, say
from rig.client import DURABLE, FAST, Client, chain_of
from rig.cluster import Cluster, start
from rig.slots import tags

cluster = start(Cluster("cluster", "--shards", 6, "--workers", 6, "--on-crash", "rollback", "--op-timeout-ms", 30000))
ANN, GUILD, BOB, SELLER, MARKET, OTHER = range(6)
places, workers = tags(6), [cluster.worker_of(shard) for shard in range(6)]
need(len(set(workers)) == 6, "two shards share a worker")
gold, offer = [tag + "gold" for tag in places], places[MARKET] + "offer"
admin, reader, ann, bob, spender = Client(DURABLE), Client(FAST), Client(DURABLE), Client(DURABLE), Client()
admin.many([("SET", key, 100) for key in gold])
spender.many([("GET", key) for key in gold])
spender.commit()


def pause(shard: int) -> None:
    os.kill(workers[shard], signal.SIGSTOP)


def resume(shard: int) -> None:
    os.kill(workers[shard], signal.SIGCONT)
    time.sleep(0.15)


def buy(client: Client, verb: str, *payers: int) -> None:
    debits = [("DEBIT", gold[payer], 60 // len(payers)) for payer in payers]
    client.send(chain_of(*debits, ("INCRBY", gold[SELLER], 60), (verb, offer, "sword")))
    time.sleep(0.3)


# Ann's checks pass, the seller's last.
pause(SELLER)
buy(ann, "RPUSH", ANN, GUILD)
# The spending follows a write that will never be committed.
for _ in range(20):
    last = spender("INCR", gold[OTHER])
pause(OTHER)
spender("DEBIT", gold[GUILD], 0 if CONTROL else 100)
# Her first debit commits before the second runs.
pause(GUILD)
resume(SELLER)
resume(GUILD)
# Bob's chain gets as far as its last step.
pause(MARKET)
buy(bob, "SADD", BOB)
pause(SELLER)
resume(MARKET)
pause(MARKET)
resume(SELLER)
for shard in OTHER, MARKET:
    os.kill(workers[shard], signal.SIGKILL)

replies = [ann.read(), bob.read()]
say("Ann is told", replies[0])
say("Bob is told", replies[1])
need(cluster.healthy(), "the cluster did not recover")
if int(admin("GET", gold[OTHER])) == last:
    no_scene("the spending was committed before the pause")
earned = int(admin("GET", gold[SELLER])) - 100
swords = admin("EXISTS", offer)
finish(earned != 60 * swords, f"the seller got {earned} gold for {swords} sword at 60")
