# Expected to fail: open bug D705.
"""Each move of any shard makes every worker drop the answers that its chains wait for. So a backlog of chains hardly moves for minutes.

Promise: "Soon after faults end", each chain is whole or paid back, "whether or not its client lives" (promise 8), and that is within
30 s (P20). Meanwhile debits stand without their credits, and writes wait for the chains' holds.

Trigger: an ordinary fault under load. Three nodes have 3,072 shards. 45,000 sessions send sales as fast as they are answered, for 8 s,
and then their clients go. One node is killed and started again in that time, so its shards move back.

With --control there is no fault.
"""

import re
import time

from rig.case import BIN, CONTROL, PROJECT, TMP, finish_timed, need, say, until
from rig.client import PORT, address
from rig.cluster import start_fleet
from rig.processes import proc_file, spawn

fleet = start_fleet(3, 3072)
workload, output = f"{PROJECT}/workloads/marketplace.toml", f"{TMP}/bench.out"
load = spawn([BIN, "bench", workload, "--cluster", f"{address(0)}:{PORT}", "--sessions", 45_000, "--rate", 100_000, "--warmup", 1], output)
need(until(lambda: "warming up" in proc_file(output), 90), "the load did not start")


def unfinished():
    found = re.search(r"(\d+) unfinished chains", fleet.run("status")[1])
    return int(found[1]) if found else None


time.sleep(4)
if not CONTROL:
    fleet.lose(2)
    time.sleep(1)
    fleet.start(2)
time.sleep(3)
load.kill()
began = time.time()
say("the clients have gone, and left", unfinished(), "chains")
until(lambda: unfinished() == 0, 40, 1)
left = unfinished()
finish_timed(left != 0 or time.time() - began > 30, f"{time.time() - began:.0f} s later, {left} chains are unfinished")
