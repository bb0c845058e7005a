"""P143: a busy machine is not called sick. P21: there is no rollback without a fault.

Trigger: six machines with links of 20 Mbit/s. Clients begin to write more to one shard than its owner's link can copy.

The control has fast links.
"""

import time

from rig.case import CONTROL, finish_timed, in_background, need, no_scene, say
from rig.client import FAST, Client, address
from rig.cluster import Fleet, settle
from rig.network import link_speed
from rig.slots import tag_for

NODES, SHARDS, HOT = 6, 12, 4
if not CONTROL:
    link_speed(range(NODES), 20)
fleet = Fleet("fleet", NODES, shards=SHARDS, copies=2, workers=1)
settle(fleet.start())
time.sleep(5)
tag, end, confirmed = tag_for(fleet.shards_on(HOT)[0], SHARDS), time.time() + 20, []


def write() -> None:
    client = Client(FAST, address(HOT), 60)
    while time.time() < end:
        confirmed.append(client.many([("SET", f"{tag}{key}", "x" * 2000) for key in range(20)]).count("OK"))
        time.sleep(0.02)


writer, named = in_background(write), set()
while time.time() < end:
    named.update(fleet.status()["slow"])
    time.sleep(0.5)
writer.join()
say(*fleet.log("WARN"))
need(sum(confirmed), "nothing was written")
if fleet.log("went silent") and not named:
    no_scene("a node was held up for a lease")
finish_timed(HOT in named, f"{sum(confirmed) // 500} MB were written, and nodes {sorted(named)} were called sick")
