"""Old disks that start beside newer ones are taken for damaged. Their start is counted, so the newest disks are refused, and nothing serves.

Promise: recovery.md: "If the nodes were started from a snapshot or old disks, give up nothing. Put their newest disks back".
D182's fix broke that.

Trigger: five nodes with two copies lose power while a commit is only in the store. Three are started from a snapshot by mistake. No client
writes. In the control the cluster is idle when the power goes.
"""

import signal
import time

from rig.case import CONTROL, TMP, finish_timed, need, until
from rig.client import PORT, count_kept, durable, settled
from rig.cluster import start_fleet
from rig.disks import copy, put_back
from rig.network import heal, nft
from rig.processes import signal_all
from rig.slots import keys_by_shard

OLD = 2, 3, 4
fleet, keys = start_fleet(5, 10, {"lease_ms": 3000}), keys_by_shard(10)
pids = fleet.processes(*fleet.running)


def write(value: str) -> None:
    need(all(settled(0, "SET", key, value) == "OK" for key in keys), "a write failed")
    time.sleep(2)


write("old")
signal_all(pids, signal.SIGSTOP)  # so that the snapshot is of one instant
for node in OLD:
    copy(fleet.data_dir(node), f"{TMP}/snapshot-{node}")
signal_all(pids, signal.SIGCONT)
write("confirmed")
if not CONTROL:
    # The power goes between the store's write and the witnesses'. Dropping the coordinator's packets only widens that moment.
    client = durable(1)
    nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp sport {PORT + 1} meta length > 60 drop; }}; }}")
    client.send(("SET", keys[0], "confirmed"))
    time.sleep(0.4)
signal_all(pids, signal.SIGSTOP)
fleet.kill()
heal()
for node in OLD:
    copy(fleet.data_dir(node), f"{TMP}/newest-{node}")
    put_back(f"{TMP}/snapshot-{node}", fleet.data_dir(node))
fleet.start()
need(until(lambda: "No copy has it" in str(fleet.complaints()), 40), "the snapshot was not tried")
time.sleep(5)
fleet.stop()
for node in OLD:
    put_back(f"{TMP}/newest-{node}", fleet.data_dir(node))
if not fleet.start().healthy(25):
    need("has an old disk" in str(fleet.complaints()), f"not healthy, for another reason: {fleet.complaints()}")
    finish_timed(True, f"on the newest disks, {fleet.complaints()[0][:300]}")
finish_timed(count_kept([settled(0, "GET", key) for key in keys], b"confirmed") < len(keys), "the newest disks serve again")
