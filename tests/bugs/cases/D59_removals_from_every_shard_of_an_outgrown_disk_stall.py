# Expected to fail: open bug D59.
"""P57: on a full disk, writes resume by themselves once there is room.

Trigger: four sets or sorted sets grow until their disk of 64 MiB takes no more. Three quarters of the members are then removed, 100 KB
at a time from each in turn, by `SREM`, `SPOP` and `ZPOPMIN`.

--control stops adding at 16 MB.
"""

import time
from collections import deque

from rig.case import CONTROL, TMP, finish_timed, need
from rig.client import Client, fast
from rig.cluster import Fleet
from rig.disks import Disk
from rig.slots import key_on

SHARDS, BATCH = 4, 400


def is_taken(client: Client, command: tuple[object, ...], seconds: float) -> bool:
    end = time.time() + seconds
    while str(client(*command)).startswith(("TRYAGAIN", "INDOUBT")):
        if time.time() > end:
            return False
    return True


def stall(removal: str) -> str | None:
    disk, fleet = Disk(f"{TMP}/disk-{removal}", 64), Fleet(removal, 1, {"lease_ms": 3000}, shards=SHARDS, workers=2)
    fleet.nodes[0]["data_dir"] = f"{disk.path}/data"
    need(fleet.start().healthy(), "the cluster did not start")
    client, added = fast(0), deque[tuple[str, list[str]]]()
    for turn in range(160 if CONTROL else 1000):
        key, members = key_on(turn % SHARDS, SHARDS), [f"{turn * BATCH + n:0250}" for n in range(BATCH)]
        scored = [word for member in members for word in (turn, member)]
        if not is_taken(client, ("ZADD", key, *scored) if removal == "ZPOPMIN" else ("SADD", key, *members), 5):
            break
        added.append((key, members))
    try:
        for turn in range(count := len(added) * 3 // 4):
            key, members = added.popleft()
            if not is_taken(client, (removal, key, *(members if removal == "SREM" else [BATCH])), 20):
                return f"{removal} stalled after {turn} of {count} batches"
        return None if is_taken(client, ("SET", "new", 1), 20) else f"writes did not resume after {removal}"
    finally:
        fleet.kill()


stalls = [why for removal in ("SREM", "SPOP", "ZPOPMIN") if (why := stall(removal))]
finish_timed(bool(stalls), "; ".join(stalls) or "every removal ran, and writes resumed")
