"""GLIDE's cluster client scatters a chain, so the credit commits without the debit, with no fault.

Promise: P73, a chain is whole or absent "on any port". P74: nothing runs after a failed condition. P243: GLIDE works unmodified.

Trigger: a buyer with no gold sends a chain in a batch, which is GLIDE's pipeline, twenty times. With gold, it must then go through.
--control gives the batch a route.
--limit sends MULTI CHAIN, its steps and EXEC, which GLIDE scatters. No server can refuse those steps.
"""

import asyncio
import sys
from contextlib import suppress

import glide
from rig.case import CONTROL, finish, need
from rig.client import CLUSTER_DURABLE, address, call, chain_of, settled
from rig.cluster import start_fleet

glide.Logger.set_logger_config(glide.LogLevel.OFF)
BUYER, SELLER = "gold:{ann}", "gold:{bob}"
fleet = start_fleet(3, 12)
need(call(0, "MSET", BUYER, 0, SELLER, 0) == "OK", "the gold was not set")
DEBIT, CREDIT = ("DEBIT", BUYER, 30), ("INCRBY", SELLER, 30)
COMMANDS = [("MULTI", "CHAIN"), DEBIT, CREDIT, ("EXEC",)] if "--limit" in sys.argv else [chain_of(DEBIT, CREDIT)]


async def trade(times: int) -> list[bytes]:
    seeds = [glide.NodeAddress(address(0), CLUSTER_DURABLE)]
    options = glide.ClusterBatchOptions(route=glide.SlotKeyRoute(glide.SlotType.PRIMARY, BUYER)) if CONTROL else None
    for _ in range(times):
        client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(seeds, request_timeout=5000))
        batch = glide.ClusterBatch(is_atomic=False)
        for command in COMMANDS:
            batch.custom_command([str(word) for word in command])
        with suppress(glide.GlideError):
            await client.exec(batch, True, options)
        await client.close()
    gold = settled(0, "MGET", BUYER, SELLER)
    need(isinstance(gold, list), f"the gold cannot be read: {gold}")
    return gold


gold = asyncio.run(trade(20))
if gold != [b"0", b"0"]:
    finish(True, f"the buyer and the seller had no gold, and now have {gold}")
need(call(0, "SET", BUYER, 90) == "OK", "the gold was not set")
gold = asyncio.run(trade(3))
need(gold[1] != b"0", "no chain ran")
finish(sum(map(int, gold)) != 90, f"20 chains with no gold paid nothing, and 3 from a purse of 90 left {gold}")
