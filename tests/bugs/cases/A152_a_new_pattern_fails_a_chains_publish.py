"""A pattern that is subscribed to after a chain's check makes the chain's PUBLISH too much work.

Promise: "A chain stands in part only if an operator gives up or restores one of its shards" (the contract, Chains; P73).

Trigger: a chain that pays, and then publishes to a channel with the longest name that it may, waits for a paused worker. Another client
subscribes to two long patterns. The long lease only rules out a rollback.

With --control the patterns are short.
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


def fails_beside(step: Command, other: Command) -> object:
    """A rival sends its command while the chain is between its two debits. The seller's pause only lets the checks pass first."""
    before, ann, rival = watcher("GET", gold[ANN]), Client(DURABLE, timeout=90), Client(FAST, timeout=90)
    os.kill(workers[SELLER], signal.SIGSTOP)
    ann.send(chain_of(("DEBIT", gold[ANN], 1), ("DEBIT", gold[BANK], 1), ("INCR", gold[SELLER]), step))
    time.sleep(0.5)
    os.kill(workers[BANK], signal.SIGSTOP)
    os.kill(workers[SELLER], signal.SIGCONT)
    if not until(lambda: watcher("GET", gold[ANN]) != before, 5, 0.02):
        no_scene("the chain did not begin")
    rival.send(other)
    time.sleep(0.5)
    os.kill(workers[BANK], signal.SIGCONT)
    reply = ann.read()
    rival.read()
    return isinstance(reply, list) and is_refused(reply[-1]) and reply


length = 3 if CONTROL else 3500
patterns = ["*" + letter * length + "b" for letter in "?a"]
channel = places[MARKET].ljust(1 << 10, "a")
if not is_refused(Client(DURABLE).chain(("DEBIT", gold[ANN], 1), ("PUBLISH", channel + "a", "sold"))) and not CONTROL:
    finish(True, "a chain may publish to a channel whose name is over 1 KiB")
reply = fails_beside(("PUBLISH", channel, "sold"), ("PSUBSCRIBE", *patterns))
finish(reply, f"Ann is told {reply or 'of no failure'}")
