# Expected to fail: open bug A122.
"""GLIDE's cluster client scatters a chain, so the credit commits without the debit, with no fault.

Promise: P73, a chain is whole or absent "on any port". P74: nothing runs after a failed condition. P243: GLIDE works unmodified.

Trigger: a buyer with no gold sends MULTI CHAIN, DEBIT, INCRBY and EXEC in one batch, which is GLIDE's pipeline, twenty times.
--control gives the batch a route.
"""

import asyncio
from contextlib import suppress

import glide
from rig.case import CONTROL, finish, need
from rig.client import CLUSTER_DURABLE, address, call, settled
from rig.cluster import start_fleet

glide.Logger.set_logger_config(glide.LogLevel.OFF)
BUYER, SELLER = "gold:{ann}", "gold:{bob}"
fleet = start_fleet(3, 12)
need(call(0, "MSET", BUYER, 0, SELLER, 0) == "OK", "the gold was not set")


async def main():
    seeds = [glide.NodeAddress(address(0), CLUSTER_DURABLE)]
    options = glide.ClusterBatchOptions(route=glide.SlotKeyRoute(glide.SlotType.PRIMARY, BUYER)) if CONTROL else None
    for _ in range(20):
        client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(seeds, request_timeout=5000))
        batch = glide.ClusterBatch(is_atomic=False)
        for command in ["MULTI", "CHAIN"], ["DEBIT", BUYER, "30"], ["INCRBY", SELLER, "30"], ["EXEC"]:
            batch.custom_command(command)
        with suppress(glide.GlideError):
            await client.exec(batch, True, options)
        await client.close()
    gold = settled(0, "MGET", BUYER, SELLER)
    need(isinstance(gold, list), f"the gold cannot be read: {gold}")
    finish(gold != [b"0", b"0"], f"the buyer and the seller had no gold, and now have {gold}")


asyncio.run(main())
