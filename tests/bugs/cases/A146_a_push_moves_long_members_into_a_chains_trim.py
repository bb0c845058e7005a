"""A few short additions move long members into the range of a chain's trim, which then is too much work.

Promise: "a write that could make one of its steps or pay-backs fail waits for it" (the contract, Chains; P73).

Trigger: a board has 100 members of 4 MB. A chain that pays to keep its best 100 is checked, and waits for a paused worker.
A rival adds 100 short members with better scores. The long lease only rules out a rollback.

With --control they have worse scores, so they are the ones to go.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import DURABLE, FAST, Client, Command, is_refused
from rig.cluster import Cluster, start
from rig.slots import tags

cluster = start(Cluster("cluster", "--shards", 4, "--workers", 4, "--on-crash", "rollback", "--lease-ms", 60000, "--op-timeout-ms", 90000))
ANN, BANK, SELLER, MARKET = range(4)
places, workers = tags(4), [cluster.worker_of(shard) for shard in range(4)]
need(len(set(workers)) == 4, "two shards share a worker")
gold, watcher = [tag + "gold" for tag in places], Client(FAST)
Client(DURABLE).many([("SET", key, 1000) for key in gold])


def fails_beside(step: Command, write: Command) -> object:
    """A rival sends its write while the chain is between its two debits. The seller's pause only lets the checks pass first."""
    before, ann, rival = watcher("GET", gold[ANN]), Client(DURABLE, timeout=90), Client(FAST, timeout=90)
    ann.many([("MULTI", "CHAIN"), ("DEBIT", gold[ANN], 1), ("DEBIT", gold[BANK], 1), ("INCR", gold[SELLER]), step])
    os.kill(workers[SELLER], signal.SIGSTOP)
    ann.send(("EXEC",))
    time.sleep(0.5)
    os.kill(workers[BANK], signal.SIGSTOP)
    os.kill(workers[SELLER], signal.SIGCONT)
    if not until(lambda: watcher("GET", gold[ANN]) != before, 5, 0.02):
        no_scene("the chain did not begin")
    rival.send(write)
    time.sleep(0.5)
    os.kill(workers[BANK], signal.SIGCONT)
    reply = ann.read()
    rival.read()
    return isinstance(reply, list) and is_refused(reply[-1]) and reply


board, loader = places[MARKET] + "board", Client(DURABLE)
for score in range(100):
    need(loader("ZADD", board, score, f"{score}:" + "x" * 4_000_000) == 1, "the board was not filled")
scores = [word for member in range(100) for word in (-1 if CONTROL else 1000, member)]
reply = fails_beside(("ZREMRANGEBYRANK", board, 0, -101), ("ZADD", board, *scores))
finish(reply, f"the board has {watcher('ZCARD', board)} members, and Ann is told {reply or 'of no failure'}")
