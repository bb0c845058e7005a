# Expected to fail: open bug D820.
"""`tidemark drain` fills the disks that stay, so that a healthy cluster takes no more writes, and says that the node can be stopped.

Promise: operations.md, Remove a node (P53, P63); with no fault, every shard serves and commits (P20).

Trigger: four nodes with disks that are two thirds full, and one is drained. With `--add`, a cluster with one copy gets a node with a small disk instead.
In the control there is half as much data, or the new disk is as large as the others.
"""

import sys
import time

from rig.case import CONTROL, finish, need, say, until
from rig.client import address, durable, fast
from rig.cluster import settle
from rig.disks import Disk, fleet_on_disks
from rig.loads import load_keys
from rig.slots import keys_by_shard

SHARDS, ADDS = 12, "--add" in sys.argv


def writable() -> int:
    return durable(0).many([("SET", key, "x") for key in keys_by_shard(SHARDS)]).count("OK")


fleet, disks = fleet_on_disks(3, 200, shards=SHARDS, copies=1) if ADDS else fleet_on_disks(4, 100, shards=SHARDS)
load_keys(fast(0), 12_000 if ADDS else 4000 if CONTROL else 8300, 10_000)
settle(fleet)
need(writable() == SHARDS, "some shard took no write before the change")
say("healthy, and the disks have", [disk.used_mib() for disk in disks], "MiB")
if ADDS:
    disks.append(Disk(f"{fleet.dir}/3", 200 if CONTROL else 24, "-J size=4 -N 4096"))
    fleet.nodes[3] = {"address": address(3)}
    fleet.start(3)
    outcome = f"the new node got shards {until(lambda: fleet.shards_on(3), 20)}"
else:
    code, output = fleet.run("drain", 3, timeout=30)
    outcome = f"drain exited with {code} ({output[-100:]})"
time.sleep(3)
until(lambda: writable() == SHARDS, 15)
count = writable()
say("the disks have", [disk.used_mib() for disk in disks], "MiB:", fleet.complaints()[:1])
finish(count < SHARDS, f"{outcome}, and {count} of {SHARDS} shards take a write")
