"""One transaction of FLUSHDBs holds a worker for a minute if many keys are watched, so the worker is killed or the cluster rolls back.

Promise: P48, "Nothing that a client sends costs a rollback or harms another client", and P21. docs/commands.md: "a command or
transaction may do only a few hundred milliseconds of work".

Trigger: one client watches 40,000 keys of a numbered database, within the stated limit. Another sends MULTI, 20,000 FLUSHDBs, EXEC.

With --control nothing is watched.
"""

import random
import time

from rig.case import CONTROL, finish_timed, say
from rig.client import DURABLE, FAST, Client, Err
from rig.cluster import Cluster


def trial(mode):
    cluster = Cluster(mode, "--shards", 4, "--workers", 2, "--on-crash", mode)
    assert cluster.start()
    watcher, flusher, bystander = Client(FAST), Client(FAST), Client(DURABLE)
    assert watcher("SELECT", 1) == flusher("SELECT", 1) == "OK"
    if not CONTROL:
        assert watcher("WATCH", *range(40_000)) == "OK"
    workers, worldline = set(cluster.pids("worker")), cluster.status()["worldline"]
    flusher.many([("MULTI",)] + [("FLUSHDB",)] * 20_000)
    flusher.send(["EXEC"])
    longest, errors, end = 0, 0, time.time() + 8
    while time.time() < end:
        start = time.time()
        errors += isinstance(bystander("INCR", f"gold:{random.randrange(100)}"), Err)
        longest = max(longest, time.time() - start)
    cluster.healthy(30)
    killed, rollbacks = len(workers - set(cluster.pids("worker"))), cluster.status()["worldline"] - worldline
    for line in cluster.log("rolling back", "stuck")[:2]:
        say(line[:220])
    cluster.kill()
    return (
        killed or rollbacks or errors,
        f"{mode}: {killed} workers killed, {rollbacks} rollbacks, a bystander waited {longest:.1f} s and got {errors} errors",
    )


outcomes = [trial("recover"), trial("rollback")]
finish_timed(any(bad for bad, _ in outcomes), "; ".join(line for _, line in outcomes))
