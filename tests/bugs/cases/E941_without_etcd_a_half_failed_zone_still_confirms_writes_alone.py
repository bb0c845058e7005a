# Expected to fail: open bug E941.
"""Without etcd, the coordinator's zone still confirms writes alone when its network fails by halves, though the other zones are sound.

Promise: "A zone whose network half fails is emptied, however large, and never confirms a write alone" (contract), and P1.
Trigger: four machines in three zones (2, 1, 1) and no etcd. The coordinator's zone is cut from the second, and ten seconds later from the
third. In the control both cuts come at once.
"""

import time
from functools import partial

from rig.case import CONTROL, finish, in_background, say
from rig.client import call
from rig.cluster import settle
from rig.machines import Machines
from rig.network import cut
from rig.slots import keys_by_shard

fleet = Machines(4, members=(), zones="aabc", shards=4).start()
settle(fleet)
confirmed: list[float] = []


def write(key: str) -> None:
    while True:
        sent_at = time.time()
        if isinstance(call(0, "INCR", key), int):
            confirmed.append(sent_at)
        time.sleep(0.2)


for key in keys_by_shard(4):
    in_background(partial(write, key))
time.sleep(1)
if not CONTROL:
    cut([0, 1], [2])
    time.sleep(10)
cut([0, 1], [2, 3])
cut_at = time.time()
time.sleep(15)
say("the witnesses:", [line.split("now nodes ")[1] for line in fleet.log("witnesses of the store are now")])
alone = sum(sent_at > cut_at for sent_at in confirmed)
finish(alone, f"the cut-off zone confirmed {alone} writes alone, which {[it['holders'] for it in fleet.status()['shards']]} hold")
