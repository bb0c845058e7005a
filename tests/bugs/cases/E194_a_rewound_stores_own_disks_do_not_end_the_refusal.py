"""The refusal over two histories must end in favour of a store that was just rewound, once its own disks are back.

Promise: recovery.md, Two histories: to keep the store's history, run `accept lost-commits`.

Trigger: a stopped cluster is rewound, and set aside before it starts. The cluster goes on from a snapshot. The rewound store comes back,
and the cluster refuses. The operator gives every node the disk that was set aside with that store.

In the control the rewound cluster has run once.
"""

import time

from rig.case import CONTROL, TMP, finish_timed, forbid, need, until
from rig.client import is_other, is_refused, settled
from rig.cluster import start_fleet
from rig.disks import copy, put_back
from rig.disputes import keep_the_stores_history

fleet = start_fleet(3, 6)
parts = {"store": f"{fleet.dir}/0/coordinator"} | {str(node): fleet.data_dir(node) for node in fleet.nodes}


def save(name: str) -> None:
    for part, path in parts.items():
        copy(path, f"{TMP}/{name}-{part}")


def restore(name: str, *which: str) -> None:
    for part in which:
        put_back(f"{TMP}/{name}-{part}", parts[part])


need(settled(0, "SET", "key", "kept") == "OK", "a write failed")
fleet.stop()
save("snapshot")
need(fleet.run("rewind", "--yes")[0] == 0, "the rewind failed")
if CONTROL:
    need(fleet.start().healthy(60) and settled(0, "SET", "key", "kept") == "OK", "the rewound cluster did not start")
    time.sleep(1)
    fleet.stop()
save("rewound")
restore("snapshot", *parts)
need(fleet.start().healthy(60) and settled(0, "SET", "key", "other") == "OK", "the snapshot did not start")
time.sleep(1)
fleet.stop()

restore("rewound", "store")
fleet.start()
need(until(lambda: "another history" in str(fleet.complaints()), 60), "the cluster did not refuse")
time.sleep(2)
fleet.kill()
restore("rewound", "0", "1", "2")
fleet.start()
keep_the_stores_history(fleet)
value = settled(0, "GET", "key", seconds=30)
forbid(is_other(value, b"kept"), f"every node has the store's disk, and a read gives {value}")
complaints = fleet.complaints()
need(isinstance(value, bytes) or "another history" in str(complaints), f"it neither serves nor refuses: {complaints}")
finish_timed(is_refused(value), f"every node has the store's disk, and a read gives {value}: {complaints}")
