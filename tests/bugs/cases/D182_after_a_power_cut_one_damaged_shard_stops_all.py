# Expected to fail: open bug D182.
"""After a power cut, one damaged shard keeps every other machine's sound shards out of service, and they cannot be backed up.

Promise: recovery.md: beside a damaged shard "the disk's sound shards go on serving", and `backup --without` "works for any shards that
are out of service" (P177). A85's fix broke that.

Trigger: three machines with one copy lose power under load, and one shard's files are damaged. It shows if the last commit had reached
the store and no witness, so the scene is played up to 25 times, with the shard put back in between.

In the control the cluster is idle when the power goes.
"""

import os
import shutil
import signal
import time

from rig.case import CONTROL, TMP, finish_timed, in_background, need, say, until
from rig.client import durable
from rig.cluster import start_fleet
from rig.processes import signal_all
from rig.slots import keys_by_shard

fleet, keys = start_fleet(3, 6, copies=1), keys_by_shard(6)


def write() -> None:
    client = durable(0)
    while time.time() < writes_end:
        client.many([("INCR", key) for key in keys])


def held_back() -> list[int]:
    return [it["id"] for it in fleet.status()["shards"] if it["node"] != 2 and "no disk has heard" in (it.get("problem") or "")]


for attempt in range(1, 4 if CONTROL else 26):
    writes_end = time.time() + 1
    writers = [in_background(write) for _ in range(4)]
    shard = fleet.shards_on(2)[0]
    time.sleep(3 if CONTROL else 0.3)
    signal_all(fleet.processes(2, 1, 0), signal.SIGSTOP)
    fleet.kill()
    os.rename(place := f"{fleet.data_dir(2)}/shard-{shard}", f"{TMP}/aside")
    fleet.start()
    need(until(lambda: "is committed" in str(fleet.complaints()) or "does not load." in str(fleet.complaints()), 30), "no damage was seen")
    if not until(lambda: not held_back(), 10):
        break
    fleet.stop()
    shutil.rmtree(place, ignore_errors=True)
    os.rename(f"{TMP}/aside", place)
    need(fleet.start().healthy(60), "the shard did not come back")
else:
    finish_timed(False, "the other machines' shards served each time")
say(fleet.complaints()[:3])
status, words = fleet.run("backup", f"{TMP}/backup", "--without", ",".join(map(str, fleet.shards_on(2))))
say(words, durable(0)("GET", keys[fleet.shards_on(0)[0]]))
finish_timed(
    status != 0 and held_back(), f"after power cut {attempt}, shards {held_back()} of sound machines neither serve nor can be backed up"
)
