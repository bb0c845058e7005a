"""Guards against this: `promote`, run as a rehearsal while the old cluster is healthy and adding cuts, loses confirmed writes and closes that cluster for good.

Promise: committed is for ever, and nothing deletes the only copy of anything unasked. The manual only warns, and the command asks nothing.
Trigger: the old cluster is still serving. With --control the operator runs `switchover`.
"""

import time
from pathlib import Path

from rig.case import BIN, CONTROL, TMP, finish, in_background, need, until
from rig.client import address, durable, is_refused, settled
from rig.cluster import Fleet
from rig.processes import spawn

old, standby = Fleet("old", 1, shards=4, archive=f"{TMP}/archive"), Fleet("standby", 1, shards=4)
standby.nodes[0]["address"] = address(1)
need(old.start().healthy(60) and standby.start().healthy(60), "the clusters did not start")
need(until(lambda: (old.status().get("archive") or {}).get("cut"), 20), "the archive has no cut")
spawn([BIN, "restore", f"{TMP}/archive", "--follow", "--config", standby.config], f"{TMP}/follow.out")
need(until(lambda: "following" in Path(f"{TMP}/follow.out").read_text(), 30), "the standby does not follow")
confirmed = [0]


def sell() -> None:
    client = durable(0)
    while not is_refused(reply := client("INCR", "sales")):
        confirmed[0] = reply
        time.sleep(0.005)


selling = in_background(sell)
time.sleep(3)
code, said = old.run("switchover", "--to", standby.config) if CONTROL else standby.run("promote")
if code:
    finish(False, f"it was refused: {said}")
selling.join(20)
kept = int(settled(1, "GET", "sales") or 0)
finish(kept < confirmed[0], f"{confirmed[0]} sales were confirmed, and {kept} are kept; the old cluster says {old.complaints()[:1]}")
