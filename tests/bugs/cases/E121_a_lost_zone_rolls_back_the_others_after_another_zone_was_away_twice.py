"""Breaks P88, P89. docs/promises.md: with mirrors, a lost machine costs the other machines' sessions nothing. docs/design.md: with three
zones, "a shard's three copies lie in different ones". The contract asks that every shard keep two copies, but here it is the leader that
has put two in one zone.

Six nodes lie in three zones. One zone is paused for 2 s and later for 7 s, so its machines count as sick. All six then run, and `status`
says `healthy`. Another zone is killed. Sessions that never used that zone's shards are told that they lost work.

With --control the first zone is left alone.
"""

import random
import threading
import time

from rig.case import finish_timed
from rig.client import PORT, Client, Err
from rig.machines import zones_after_pauses

SHARDS, told, is_over = 18, [], threading.Event()


def play(keys, is_bystander):
    client = Client(PORT, "127.0.0.10")
    while not is_over.wait(0.002):
        if isinstance(reply := client("INCR", random.choice(keys)), Err):
            return told.extend([reply] * (is_bystander and reply.startswith("ROLLBACK")))


fleet = zones_after_pauses(SHARDS)
before, client = fleet.status(), Client(PORT, "127.0.0.10")
assert before["healthy"]
node_of = {key: before["shards"][client("CLUSTER", "KEYSLOT", key) * SHARDS // 16384]["node"] for key in (f"gold:{n}" for n in range(300))}
for is_bystander in [True, False] * 8:
    threading.Thread(
        target=play, args=([key for key, node in node_of.items() if node % 3 != 1 or not is_bystander], is_bystander), daemon=True
    ).start()
time.sleep(1.5)
fleet.switch_off(1, 4)
time.sleep(3)
is_over.set()
finish_timed(
    bool(told),
    f"{len(told)} of 8 sessions that never used the lost zone lost work. The cluster was healthy, "
    f"with slow = {before['slow']} and {len(before['unspread_shards'])} unspread shards",
)
