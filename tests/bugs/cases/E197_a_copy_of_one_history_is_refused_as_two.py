"""One choice ends the refusal in a copy of one history, even if the node with a note of the dispute starts first.

Promise: recovery.md, Two histories: to keep a node's history, put back the disks and the store that belong with it, and run
`accept lost-commits`. And Move or copy disks: to run a copy of a cluster, "give it other ports or addresses".

Trigger: nodes 0 and 1 have run from snapshots, and node 2 shows later commits. Copies of the three disks of node 2's history start at
other addresses, in the order 2, 0, 1.

In the control they start at the same addresses.
"""

import os
import time

from rig.case import CONTROL, TMP, finish_timed, forbid, need, say, until
from rig.client import address, is_other, is_refused, settled
from rig.cluster import Fleet
from rig.disks import copy, put_back
from rig.disputes import keep_the_stores_history

fleet = Fleet("fleet", 3, shards=6).start()
parts = [f"{fleet.dir}/0", f"{fleet.dir}/1"]


def stop_and_save(name: str) -> None:
    fleet.stop()
    for number, part in enumerate(parts):
        copy(part, f"{TMP}/{name}-{number}")


def restore(name: str) -> None:
    for number, part in enumerate(parts):
        put_back(f"{TMP}/{name}-{number}", part)


need(fleet.healthy(60), "the cluster did not start")
fleet.stop(2)
time.sleep(3)
need(settled(0, "SET", "key", "old") == "OK", "a write failed")
stop_and_save("snapshot")
for _ in range(4):  # This history gets the higher term.
    fleet.stop()
    need(fleet.start().healthy(60) and settled(0, "SET", "key", "confirmed") == "OK", "the cluster did not start again")
    time.sleep(0.5)
stop_and_save("newest")
restore("snapshot")
fleet.start(0, 1)
need(settled(0, "SET", "other", 1) == "OK", "the snapshots did not serve")
time.sleep(1)
fleet.start(2)
need(until(lambda: os.path.exists(f"{fleet.data_dir(2)}/dispute"), 60), "the cluster did not refuse")
time.sleep(3)
fleet.kill()

restore("newest")
copy(f"{fleet.dir}/2", f"{TMP}/newest-2")
put_back(f"{TMP}/newest-2", f"{fleet.dir}/2")
if not CONTROL:
    for node, settings in fleet.nodes.items():
        settings["address"] = address(node + 3)
fleet.start(2)
time.sleep(5)
fleet.start(0)
time.sleep(5)
fleet.start(1)
keep_the_stores_history(fleet)
value = settled(2 if CONTROL else 5, "GET", "key", seconds=15)
complaints = fleet.complaints()
say(complaints)
forbid(is_other(value, b"confirmed"), f"after the choice, a read gives {value}")
finish_timed(is_refused(value), f"after the choice, a read gives {value}")
