"""A rolling restart forgets a watch and then its copy, so GLIDE's transaction runs unguarded.

Promise: P78, "EXEC runs only if what was read under WATCH still holds, through rollbacks, restarts and moves", which P85 extends to
the cluster ports.

Trigger: a buyer does WATCH stock, and GET stock (1). Someone else buys the last one. Each node is restarted cleanly in turn, the key's
first, and the cluster is healthy in between. The buyer does MULTI, DECR stock, EXEC. --control restarts only the key's node.
"""

import asyncio

import glide
from rig.case import CONTROL, finish, need
from rig.client import CLUSTER_DURABLE, address, call, committed_value
from rig.cluster import start_fleet
from rig.slots import key_at, slots, workers

glide.Logger.set_logger_config(glide.LogLevel.OFF)
fleet = start_fleet(3, 12)
ranges = slots(0, CLUSTER_DURABLE)
key = key_at(ranges, workers(ranges)[2], "stock:")
need(call(0, "SET", key, 1) == "OK", "the stock was not set")


async def main():
    seeds = [glide.NodeAddress(address(0), CLUSTER_DURABLE)]
    client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(seeds, request_timeout=5000))
    await client.watch([key])
    need(await client.get(key) == b"1" and call(0, "DECR", key) == 0, "the rival did not buy")
    for node in [2] if CONTROL else [2, 1, 0]:
        fleet.stop(node)
        need(fleet.start(node).healthy(), "a node did not come back")
    await asyncio.sleep(2)
    try:
        reply = await client.exec(glide.ClusterBatch(is_atomic=True).decr(key), raise_on_error=True)
    except glide.GlideError as error:
        reply = repr(error)
    stock = committed_value(0, key)
    finish(stock != 0, f"the watched key had changed; EXEC gave {reply}, and the stock is {stock}")


asyncio.run(main())
