"""In Python, a replay of `run` gives `mget([])` the list that the first run has since changed. The action then commits a wrong amount.

Promise: "The commands that were kept give their earlier replies" (clients/README.md; P226).
Trigger: an action reads the scores of a party that is empty, appends the player's own to that reply, and pays out the sum.
One rollback takes only the payment. With --control the party has one member, whose score is 0.
"""

import os
import signal
from typing import Any

import tidemark
from rig.case import CONTROL, finish, need, until
from rig.client import DURABLE, PORT, answered, ask
from rig.cluster import Cluster, start

cluster = start(Cluster("c", "--shards", 1, "--workers", 1, "--on-crash", "rollback", "--checkpoint-ms", 5000, "--max-loss-ms", 50000))
[worker] = cluster.pids("worker")
party, seen = ["score:bob"] if CONTROL else [], []


def commit() -> None:
    need(until(lambda: ask("SET", "score:bob", 0, port=DURABLE) == "OK", 30), "nothing was committed")


def reward(action: Any) -> None:
    scores = action.mget(party)
    seen.append(list(scores))
    scores.append(action.incrby("score:ann", 50))
    if len(seen) == 1:
        commit()
    action.incrby("gold:ann", sum(map(int, scores)))
    if len(seen) == 1:
        os.kill(worker, signal.SIGKILL)
        commit()


commit()
tidemark.Client(f"redis://127.0.0.1:{PORT}").session().run(reward)
need(len(seen) > 1, "the rollback took nothing")
gold = answered(ask("GET", "gold:ann", port=DURABLE))
finish(gold != b"50", f"mget gave {seen}, and Ann has {gold} gold for a score of {ask('GET', 'score:ann', port=DURABLE)}")
