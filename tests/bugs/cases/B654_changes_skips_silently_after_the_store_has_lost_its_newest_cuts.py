# Expected to fail: open bug B654.
"""When the store loses its newest cuts their numbers are used again, so a ledger that goes on with `--after` misses changes, and is not told.

Promise: "A reader that stores each whole cut's work together with its number gets every change exactly once. A gap is an error."
docs/archive.md counts "the loss of the archive's newest cuts" among the things that a reader meets.

Trigger: the archive's directory goes back to a snapshot that is four seconds old, while the cluster runs. The ledger reads every ten seconds.

With --control the directory stays as it is.
"""

import json
import os
import time

from rig.archives import ARCHIVE, archiving, catches_up
from rig.case import CONTROL, finish, need, say
from rig.cluster import Fleet
from rig.disks import copy
from rig.processes import tool

fleet = archiving(Fleet("cluster", 1, shards=4, archive=ARCHIVE).start())
client, ledger, last_cut = fleet.client(), [], 0


def sell_for(seconds: int) -> int:
    for _ in range(10 * seconds):
        time.sleep(0.1)
        sold = client("INCR", "sold")
    return int(sold)


def read_on() -> None:
    global last_cut
    status, output = tool("changes", ARCHIVE, "--after", last_cut)
    if status != 0:
        finish(False, f"the ledger is told: {output.splitlines()[-1]}")
    lines = [json.loads(line) for line in output.splitlines()]
    ledger.extend(int(it["value"]) for it in lines if it["op"] == "set")
    last_cut = lines[-1]["cut"]


sell_for(2)
copy(ARCHIVE, ARCHIVE + ".snapshot")
sell_for(4)
read_on()
if not CONTROL:
    os.rename(ARCHIVE, ARCHIVE + ".lost")
    os.rename(ARCHIVE + ".snapshot", ARCHIVE)
sold = sell_for(10)
need(catches_up(fleet), "the archive did not go on")
read_on()
say(fleet.log("has a gap"))
missed = sorted(set(range(1, sold + 1)) - set(ledger))
finish(ledger != list(range(1, sold + 1)), f"`changes` never failed, and of {sold} committed sales the ledger lacks {len(missed)}: {missed[:1] + missed[-1:]}")
