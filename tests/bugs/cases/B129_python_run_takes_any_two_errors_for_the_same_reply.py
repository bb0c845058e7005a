"""Python's `run` takes any two errors for the same reply. An action that ends well is then told that it lost a credit.

Promises: P226 (`run` acknowledges a rollback, and the rest runs anew), and the libraries' guide: a loss is told afterwards only if
the action "stops short of them though its replies were the same".
Trigger: one rollback takes a whole action. Its script had failed with NOCOUPON, so it paid in gold. Run anew, the script fails with
SOLD, so it pays nothing and returns.

With `--control` the script gives SOLD as a string.
"""

import os
import signal

import tidemark
from rig.case import CONTROL, finish, need
from rig.client import DURABLE, PORT, ask
from rig.cluster import Cluster

SCRIPT = "if redis.call('GET', KEYS[1]) then return SOLD end return {err='NOCOUPON pay in gold'}"
SCRIPT = SCRIPT.replace("SOLD", "'SOLD'" if CONTROL else "{err='SOLD already'}")

cluster = Cluster("c", "--shards", 4, "--workers", 1, "--on-crash", "rollback", "--checkpoint-ms", 500)
need(cluster.start(), "the cluster did not start")
[worker] = cluster.pids("worker")
assert ask("MSET", "ann", 100, "bob", 0, port=DURABLE) == "OK"
session, payments = tidemark.Client(f"redis://127.0.0.1:{PORT}").session(), []


def buy(action: tidemark.Action) -> str:
    try:
        reply = action.eval(SCRIPT, 1, "owner")
    except tidemark.CommandError as error:
        reply = error
    if "NOCOUPON" not in str(reply):
        return "too late"
    payments.append((action.debit("ann", 30), action.incrby("bob", 30)))
    if len(payments) == 1:
        os.kill(worker, signal.SIGKILL)
        need(ask("SET", "owner", "carl", port=DURABLE) == "OK", "the cluster did not recover")
    return "bought"


need(session.run(buy) == "too late", "the rollback did not take the script")
try:
    told = f"gave {session.get('ann')}"
except tidemark.RollbackError as error:
    told = f"raised a rollback that lost {[it.command for it in error.lost]}"
finish("rollback" in told, f"run returned 'too late', and the session's next call {told}")
