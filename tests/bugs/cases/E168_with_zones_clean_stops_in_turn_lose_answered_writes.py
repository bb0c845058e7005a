"""Promise: "Stop the nodes, in any order and at any interval. Whatever was answered is committed first" (operations, Stop the cluster),
and there is no rollback without a fault (P21).

Trigger: four nodes lie in three zones, as a, b, c, a. There is no fault. They are stopped cleanly, 8 s apart, while clients write on the
fast port of node 0: first node 1, then node 2, and then the rest. The second stop costs a rollback of every shard, and writes
that were answered are gone.
In the control the nodes have no zones.
"""

import time

from rig.case import CONTROL, finish_timed, forbid, in_background, need
from rig.client import FAST, Client, address, settled
from rig.machines import Machines
from rig.slots import keys_by_shard

SHARDS = 6
keys, answered = keys_by_shard(SHARDS), []
fleet = Machines(4, members=(), zones=None if CONTROL else "abca", shards=SHARDS).start()
need(fleet.healthy(60), "the cluster did not start")


def write(key):
    client = Client(FAST, address(0), 60)
    for number in range(10**9):
        if client("SADD", key, number) == 1:
            answered.append((key, number))
        time.sleep(0.01)


for key in keys:
    in_background(lambda key=key: write(key))
time.sleep(2)
for node in 1, 2:
    need(not fleet.log("rolling back"), "there was a rollback before the stop that matters")
    fleet.stop(node)
    time.sleep(8)
fleet.stop()
need(fleet.start().healthy(60), "the cluster did not start again")
kept = {key: set(map(int, settled(0, "SMEMBERS", key))) for key in keys}
lost = sum(number not in kept[key] for key, number in answered)
forbid(lost and not fleet.log("rolling back"), f"{lost} answered writes are gone, with no rollback")
finish_timed(lost, f"clean stops lost {lost} of {len(answered)} answered writes: {fleet.log('rolling back')}")
