"""The only disk with the newest commits is overwritten, if the snapshots run at new addresses. Sibling of A84.

Promise: recovery.md, Two histories: a cluster that was started from snapshots "stops as soon as a node or the store shows a commit that it
lacks. Nothing is then served or overwritten" (P18, P90).

Trigger: three nodes, two copies. Machines 0 and 1 are replaced by new ones, at new addresses, which get earlier copies of their files.
Node 2 then starts on its own disk, which has every confirmed write. No operator is asked: the cluster says `healthy`, gives the old values,
and refills that disk.
With `--rewound` the addresses stay, and the cluster had been rewound between the snapshots and those writes.
In the control neither is so, and the cluster stops.
"""

import os
import sys
import time

from rig.case import CONTROL, TMP, finish, need, say, until
from rig.client import FAST, Client, address, call, settled
from rig.cluster import Fleet
from rig.disks import copy, holds, put_back
from rig.slots import tags

PRECIOUS, IS_REWOUND = b"confirmed-after-the-snapshot", "--rewound" in sys.argv
keys, fleet = tags(6), Fleet("fleet", 3, {"lease_ms": 2000}, shards=6).start()


def write(node: int, value: object, suffix: str = "") -> None:
    need(all(settled(node, "SET", key + suffix, value, seconds=40) == "OK" for key in keys), "a write failed")


need(fleet.healthy(60), "the cluster did not start")
fleet.stop(2)
time.sleep(3)
write(0, "old")
fleet.stop()
for node in 0, 1:
    copy(f"{fleet.dir}/{node}", f"{TMP}/snapshot-{node}")
if IS_REWOUND and not CONTROL:
    need(fleet.run("rewind", "--yes")[0] == 0, "the rewind failed")
need(fleet.start().healthy(60), "the cluster did not start again")
write(0, PRECIOUS)
time.sleep(1)
fleet.stop()
need(holds(f"{fleet.dir}/2", PRECIOUS), "node 2 lacks the writes")

first = 0 if CONTROL or IS_REWOUND else 5
for node in 0, 1:
    put_back(f"{TMP}/snapshot-{node}", f"{fleet.dir}/{node}")
    fleet.nodes[node]["address"] = address(first + node)
fleet.start(0, 1)
write(first, 1, "other")
fleet.start(2)
need(until(lambda: fleet.healthy(0) or "history" in str(fleet.complaints()), 40), f"it neither serves nor refuses: {fleet.complaints()}")
is_healthy = fleet.healthy(3)
value = call(2, "GET", keys[0])
if is_healthy:  # Ordinary writes, until the logs are compacted.
    client = Client(FAST, address(2))
    for number in range(300):
        client.many([("SET", key + "scratch", os.urandom(100_000)) for key in keys])
        if number % 50 == 49 and not holds(fleet.dir, PRECIOUS):
            break
say(*fleet.log("WARN", "ERROR")[-3:])
fleet.kill()
is_kept = holds(fleet.dir, PRECIOUS)
finish(value == b"old" or not is_kept, f"healthy: {is_healthy}; a confirmed write reads as {value}; some disk still has one: {is_kept}")
