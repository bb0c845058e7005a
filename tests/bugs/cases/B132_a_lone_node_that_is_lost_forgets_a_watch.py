"""A lone node that is lost forgets a watch, or a neighbour uses up its refusal, so GLIDE's transaction runs unguarded.

Promise: P78, "EXEC runs only if what was read under WATCH still holds, through rollbacks, restarts and moves", which P85 extends to
the cluster ports.

Trigger: a buyer on the fast port does WATCH stock, and GET stock (1). The only node is lost, and starts again. Someone else buys the
last one. Another client on the buyer's host runs transactions on that slot. The buyer does MULTI, DECR stock, EXEC.

--control leaves out the loss.
"""

import asyncio
from contextlib import suppress

import glide
from rig.case import CONTROL, finish, need
from rig.client import CLUSTER_FAST, address, call, committed_value, settled
from rig.cluster import start_fleet

glide.Logger.set_logger_config(glide.LogLevel.OFF)
fleet = start_fleet(1, 4)
need(call(0, "SET", "stock", 1) == "OK", "the stock was not set")


async def connect():
    seeds = [glide.NodeAddress(address(0), CLUSTER_FAST)]
    return await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(seeds, request_timeout=5000))


async def main():
    buyer = await connect()
    await buyer.watch(["stock"])
    need(await buyer.get("stock") == b"1", "the stock was not read")
    if not CONTROL:
        fleet.lose(0)
        need(fleet.start(0).healthy(), "the node did not come back")
    need(settled(0, "SET", "stock", 0) == "OK", "the rival did not buy")
    await asyncio.sleep(2)
    neighbour = await connect()
    for _ in range(3):
        with suppress(glide.GlideError):
            await neighbour.exec(glide.ClusterBatch(is_atomic=True).incr("{stock}:visits"), raise_on_error=True)
        with suppress(glide.GlideError):
            await buyer.get("{stock}:price")
    try:
        reply = await buyer.exec(glide.ClusterBatch(is_atomic=True).decr("stock"), raise_on_error=True)
    except glide.GlideError as error:
        reply = repr(error)
    stock = committed_value(0, "stock")
    finish(stock != 0, f"the watched key had changed; the stock is {stock}, and EXEC gave {reply}")


asyncio.run(main())
