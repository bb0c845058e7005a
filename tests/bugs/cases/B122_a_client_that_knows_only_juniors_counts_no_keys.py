# Expected to fail: open bug B122.
"""GLIDE's cluster client counts no keys while it knows only junior masters.

Promise: a move hides no key (P115).

Trigger: GLIDE lists the slots of three nodes. A fourth joins, and the first three are restarted in turn before its next periodic check.
That comes every minute by default, and here every ten. The control leaves out the restarts.
"""

import asyncio

import glide
from rig.case import CONTROL, finish, need, until
from rig.client import CLUSTER_DURABLE, address, call
from rig.cluster import settle, start_fleet

glide.Logger.set_logger_config(glide.LogLevel.OFF)
KEYS = 100
fleet = start_fleet(3, 8)
need(all(call(0, "SET", f"k{number}", 1) == "OK" for number in range(KEYS)), "the keys were not set")


async def main():
    seeds, checks = [glide.NodeAddress(address(0), CLUSTER_DURABLE)], glide.PeriodicChecksManualInterval(600)
    client = await glide.GlideClusterClient.create(
        glide.GlideClusterClientConfiguration(seeds, request_timeout=5000, periodic_checks=checks)
    )
    fleet.nodes[3] = {"address": address(3)}
    fleet.write_config()
    fleet.start(3)
    need(until(lambda: fleet.shards_on(3), 60), "the new node got no shard")
    settle(fleet)
    for node in () if CONTROL else range(3):
        fleet.stop(node)
        fleet.start(node)
        settle(fleet)
    need(until(lambda: all(fleet.shards_on(node) for node in range(4)), 90), "the shards did not come back")
    settle(fleet)
    count = await client.dbsize()
    finish(count != KEYS, f"there are {KEYS} keys, and DBSIZE counts {count}")


asyncio.run(main())
