"""On a disk that the data has outgrown, a chain waits for room, and the deletions that would make room wait for the chain.

Promise: such a shard is "serving only reads and deletions", and the cure is to "delete keys" (docs/monitoring.md, P57).

Trigger: items are stored until the disk is outgrown, while players' chains add to queues, and end on counters that they need to themselves.
The players stop, and an operator tries FLUSHALL. A chain must be under way as the room ends, so there are up to three rounds.

With --control the counters are far from the end of their range, so they are shared.
"""

import os
import time
from functools import partial
from itertools import count

from rig.case import CONTROL, finish_timed, in_background, until
from rig.client import call, durable, fast, is_refused
from rig.disks import fleet_on_disks
from rig.slots import tags

fleet, _ = fleet_on_disks(1, 120, shards=4, copies=1, workers=2)
places, job = tags(4), os.urandom(20000)
queues = [f"{places[1]}queue{number}" for number in range(40)]


def buy(queue: str) -> None:
    client, last = durable(0), ("INCR", queue + "sold")
    client("SET", last[1], 1 if CONTROL else 2**62)
    while not is_full:
        client.chain(("DEBIT", places[0] + "gold", 1), *(("INCR", tag + "sales") for tag in places * 8), ("LPUSH", queue, 1), last)


def is_outgrown() -> bool:
    return any("only reads and deletions" in line for line in fleet.complaints())


for _ in range(1 if CONTROL else 3):
    is_full = False
    call(0, "SET", places[0] + "gold", 10**9)
    players, producer = [in_background(partial(buy, queue)) for queue in queues], fast()
    for number in count():
        if is_refused(producer("SET", f"{places[1]}item{number}", job)) and is_outgrown():
            break
        time.sleep(0.0005)
    is_full = True
    for player in players:
        player.join()
    if not until(lambda: call(0, "FLUSHALL") == "OK", 20):
        finish_timed(True, f"FLUSHALL failed for 20 s, and status says {fleet.complaints()[:1]}")
    fleet.healthy()
finish_timed(False, "FLUSHALL worked")
