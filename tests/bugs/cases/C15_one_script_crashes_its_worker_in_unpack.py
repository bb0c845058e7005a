"""One read-only script of 500 bytes kills its worker with SIGSEGV, again and again, and other clients' writes fail.

Promise: P48 (nothing that a client sends costs a rollback or harms another client), P21.
Trigger: `unpack(t, -1000000000)` on a sparse table of 32 entries whose length `#t` is over a billion. No fault.

--control gives the last position too, which the sandbox refuses. --rollback uses `--on-crash rollback`.
"""

import threading
import time
from pathlib import Path

from rig.case import CONTROL, finish_timed, forbid, need, sys
from rig.client import DURABLE, FAST, Client, ask
from rig.cluster import Cluster

cluster = Cluster("cluster", "--shards", 4, "--workers", 1, *["--on-crash", "rollback"] * ("--rollback" in sys.argv))
need(cluster.start(), "the cluster did not start")
keys = [3 * 2**power for power in range(29)] + [9 * 2**27]
table = "local t = {1, 1, " + ", ".join(f"[{key}]=1" for key in keys) + "} "
failures, end = [], time.time() + 6


def bystander():
    client = Client(DURABLE)
    while time.time() < end:
        reply = client("INCR", "someone-else")
        if not isinstance(reply, int):
            failures.append(reply)
        time.sleep(0.02)


thread = threading.Thread(target=bystander)
thread.start()
time.sleep(0.5)
reply = ask("EVAL_RO", table + f"return unpack(t, -1000000000{', #t' * CONTROL})", 1, "k", port=FAST)
thread.join()
cluster.healthy()
deaths = [line.rsplit(": it ", 1)[-1].strip() for line in Path(cluster.out).read_text().splitlines() if "is gone" in line]
rollbacks = cluster.status()["worldline"] - 1
forbid(any("SIGSEGV" in it for it in deaths), f"the script crashed its worker: {set(deaths)}")
finish_timed(
    bool(deaths or failures or rollbacks),
    f"the script got {str(reply)[:50]!r}; its worker died {len(deaths)} times {set(deaths) or ''}, "
    f"{len(failures)} of another client's durable writes failed, {rollbacks} rollbacks",
)
