"""Breaks P87, and with it P1. The contract: "With three zones or more and two copies, every shard serves again after one whole zone is
lost".

Six nodes lie in three zones. One zone is paused for 2 s and later for 7 s, so its machines count as sick. All six then run, and `status`
says `healthy`. One machine pauses for 0.3 s, which is less than a lease, while the durable port confirms writes. Then a zone that is not
that machine's is killed. Some shards stay out of service, because only that zone has their confirmed writes.

With --control the first zone is left alone.
"""

import signal
import threading
import time

from rig.case import finish_timed, forbid, until
from rig.client import DURABLE, PORT, Client, Err, is_refused
from rig.machines import zones_after_pauses
from rig.processes import signal_all

SHARDS = 18


def write(key):
    client = Client(DURABLE, "127.0.0.10")
    for _ in range(10_000):
        if isinstance(reply := client("INCR", key), Err) or is_over.is_set():
            return
        confirmed[key] = reply


def missing():
    replies = Client(DURABLE, "127.0.0.10").many([("GET", key) for key in keys])
    behind = [key for key, reply in zip(keys, replies) if not is_refused(reply) and int(reply or 0) < confirmed[key]]
    forbid(behind, f"these keys lack confirmed writes: {behind}")
    return [key for key, reply in zip(keys, replies) if is_refused(reply)]


fleet = zones_after_pauses(SHARDS)
before, client = fleet.status(), Client(PORT, "127.0.0.10")
assert before["healthy"]
keys = list({client("CLUSTER", "KEYSLOT", key) * SHARDS // 16384: key for key in (f"gold:{n}" for n in range(300))}.values())
confirmed, is_over = {}, threading.Event()
for key in keys:
    threading.Thread(target=write, args=(key,), daemon=True).start()
time.sleep(1)
signal_all(fleet.processes(3), signal.SIGSTOP)
time.sleep(0.3)
signal_all(fleet.processes(1, 4), signal.SIGSTOP)
is_over.set()
signal_all(fleet.processes(1, 4), signal.SIGKILL)
signal_all(fleet.processes(3), signal.SIGCONT)
until(lambda: not missing(), 20)
gone, problems = missing(), sorted({shard["problem"] for shard in fleet.status()["shards"] if shard.get("problem")})
finish_timed(
    bool(gone),
    f"20 s after one zone was lost, {len(gone)} of {len(keys)} shards do not give their confirmed writes. It had been healthy, "
    f"with slow = {before['slow']}. {problems[:2]}",
)
