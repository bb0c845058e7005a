"""If a signal's handler ends Python's `run` with an ordinary exception after a rollback, the session is never told of its loss.

Promises: P4 and P69 (a session is told which operations it lost), P237 (a call may be interrupted at any moment).
Trigger: a time limit by SIGALRM whose handler raises TimeoutError, and one rollback that keeps the trade's debit and takes its credit.
The time runs out while the action is being run again.

With `--control` the handler raises KeyboardInterrupt.
"""

import os
import signal
import time
from contextlib import suppress

import tidemark
from rig.case import CONTROL, finish, need, no_scene
from rig.client import DURABLE, PORT, ask
from rig.cluster import Cluster

cluster = Cluster("c", "--shards", 4, "--workers", 1, "--on-crash", "rollback", "--checkpoint-ms", 500)
need(cluster.start(), "the cluster did not start")
[worker] = cluster.pids("worker")
assert ask("MSET", "ann", 100, "bob", 0, port=DURABLE) == "OK"
session, answers = tidemark.Client(f"redis://127.0.0.1:{PORT}").session(), []


def time_is_up(*_: object) -> None:
    raise KeyboardInterrupt if CONTROL else TimeoutError


def trade(action: tidemark.Action) -> None:
    is_first = not answers
    left = action.debit("ann", 30)
    if is_first:
        ask("GET", "ann", port=DURABLE)  # this only places the fault: the debit is committed by now
    else:
        signal.alarm(1)
        time.sleep(30)
    answers.append((left, action.incrby("bob", 30)))
    if is_first:
        os.kill(worker, signal.SIGKILL)


signal.signal(signal.SIGALRM, time_is_up)
with suppress(KeyboardInterrupt, TimeoutError):
    session.run(trade)
    no_scene("the rollback took nothing")
try:
    told = f"wait_committed gave {session.wait_committed()}"
except tidemark.TidemarkError as error:
    told = f"wait_committed raised {type(error).__name__}"
purses = tuple(int(it) for it in ask("MGET", "ann", "bob", port=DURABLE))
finish(purses != answers[0] and told.endswith("True"), f"the action was answered {answers[0]}, {told}, and the purses hold {purses}")
