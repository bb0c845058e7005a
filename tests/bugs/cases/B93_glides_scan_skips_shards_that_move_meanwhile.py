"""GLIDE's cluster scan ends normally, and has left out every key of some shards, if they moved while it ran.

Promise: a scan covers shards that move, "so a move hides no key". GLIDE works unmodified.

Trigger: a cluster of four is shrunk to two with `tidemark drain`, and a scan of keys that never change overlaps the second drain.
Any move does it that gives the worker which is being scanned a shard below its cursor. No fault.

--control leaves out the second drain. Needs valkey-glide.
"""

import asyncio
import time

import glide
from rig.case import CONTROL, finish, no_scene
from rig.client import CLUSTER_DURABLE, DURABLE, Client, address
from rig.cluster import start_fleet
from rig.slots import slot

glide.Logger.set_logger_config(glide.LogLevel.OFF)

fleet = start_fleet(4, 128)
keys = {f"player:{number}" for number in range(3000)}
assert set(Client(DURABLE, address(0)).many([("SET", key, 1) for key in keys])) == {"OK"}


def drain(node):
    if fleet.run("drain", node)[0] != 0:
        no_scene("the drain failed")
    time.sleep(0.3)


drain(3)


async def scan():
    client = await glide.GlideClusterClient.create(
        glide.GlideClusterClientConfiguration([glide.NodeAddress(address(0), CLUSTER_DURABLE)], request_timeout=5000)
    )
    cursor, seen, has_drained = glide.ClusterScanCursor(), set(), CONTROL
    for _ in range(100000):
        if cursor.is_finished():
            return seen
        cursor, found = await client.scan(cursor)
        seen |= {key.decode() for key in found}
        if not has_drained and any(slot(key.decode()) >= 12288 for key in found):
            has_drained = True
            drain(2)
    no_scene("the scan did not end")


missed = keys - asyncio.run(scan())
assert Client(DURABLE, address(0))("DBSIZE") == len(keys)
finish(bool(missed), f"the scan ended with no error, and missed {len(missed)} of {len(keys)} keys that were there all along")
