"""A hold lets a rival use up the range that a chain's step needs: that of a counter, or of a stream's ids.

Promise: "a write that could make one of its steps or pay-backs fail waits for it" (the contract, Chains; P73).

Trigger: a chain that will add 8e18 to -4e18 waits for a paused worker, and a rival sets the key to 2e18. Another will add
to a stream that has one id left, and a rival takes that. The long lease only rules out a rollback.

With --control the rival sets the key to 0, and the stream has two ids left.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import DURABLE, FAST, Client, Command, chain_of, is_refused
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
    os.kill(workers[SELLER], signal.SIGSTOP)
    ann.send(chain_of(("DEBIT", gold[ANN], 1), ("DEBIT", gold[BANK], 1), ("INCR", gold[SELLER]), step))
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


LAST = 2**64 - 1
counter, stream = places[MARKET] + "counter", places[MARKET] + "stream"
Client(DURABLE).many([("SET", counter, -4 * 10**18), ("XADD", stream, f"{LAST}-{LAST - (2 if CONTROL else 1)}", "sale", 0)])
replies = [
    fails_beside(("INCRBY", counter, 8 * 10**18), ("SET", counter, 0 if CONTROL else 2 * 10**18)),
    fails_beside(("XADD", stream, "*", "sale", 1), ("XADD", stream, "*", "sale", 2)),
]
finish(any(replies), f"chains that paid and then failed: {[it for it in replies if it]}")
