"""GLIDE's cluster client scatters a chain, so the credit commits without the debit, with no fault.

Promise: P73, a chain is whole or absent "on any port". P74: nothing runs after a failed condition. P243: GLIDE works unmodified.

Trigger: a buyer with no gold sends a chain in a batch, which is GLIDE's pipeline, twenty times. With gold, it must then go through.
--control gives the batch a route.
--limit sends MULTI CHAIN, its steps and EXEC, which GLIDE scatters. No server can refuse those steps.
--valkey shows that on Valkey, with MULTI. It lacks DEBIT, which aborts the transaction.
"""

import asyncio
import sys
from contextlib import suppress

import glide
from rig.case import CONTROL, finish, need
from rig.client import CLUSTER_DURABLE, Command, address, call, chain_of, settled
from rig.cluster import start_fleet
from rig.servers import redis_cluster

glide.Logger.set_logger_config(glide.LogLevel.OFF)
IS_LIMIT, IS_VALKEY = "--limit" in sys.argv, "--valkey" in sys.argv
# Bob's worker is the one that GLIDE gives MULTI CHAIN, and it refuses what follows that.
BUYER, SELLER = "gold:{ann}", "bob:{ann}" if IS_LIMIT or IS_VALKEY else "gold:{bob}"
DEBIT, CREDIT = ("DEBIT", BUYER, 30), ("INCRBY", SELLER, 30)


async def trade(times: int, seed: tuple[str, int], commands: list[Command]) -> None:
    seeds = [glide.NodeAddress(*seed)]
    options = glide.ClusterBatchOptions(route=glide.SlotKeyRoute(glide.SlotType.PRIMARY, BUYER)) if CONTROL else None
    for _ in range(times):
        client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(seeds, request_timeout=5000))
        batch = glide.ClusterBatch(is_atomic=False)
        for command in commands:
            batch.custom_command([str(word) for word in command])
        with suppress(glide.GlideError):
            await client.exec(batch, True, options)
        await client.close()


def gold_after(trades: int) -> list[bytes]:
    commands = [("MULTI", "CHAIN"), DEBIT, CREDIT, ("EXEC",)] if IS_LIMIT else [chain_of(DEBIT, CREDIT)]
    asyncio.run(trade(trades, (address(0), CLUSTER_DURABLE), commands))
    gold = settled(0, "MGET", BUYER, SELLER)
    need(isinstance(gold, list), f"the gold cannot be read: {gold}")
    return gold


if IS_VALKEY:
    masters = redis_cluster([7000, 7001, 7002], "valkey-server")
    asyncio.run(trade(20, ("127.0.0.1", 7000), [("MULTI",), DEBIT, CREDIT, ("EXEC",)]))
    paid = [reply for master in masters if isinstance(reply := master("GET", SELLER), bytes)]
    finish(paid, f"no debit ran, and the seller has {paid}")
start_fleet(3, 12)
need(call(0, "MSET", BUYER, 0, SELLER, 0) == "OK", "the gold was not set")
gold = gold_after(20)
if IS_LIMIT or gold != [b"0", b"0"]:
    finish(gold != [b"0", b"0"], f"the buyer and the seller had no gold, and now have {gold}")
need(call(0, "SET", BUYER, 90) == "OK", "the gold was not set")
gold = gold_after(3)
need(gold[1] != b"0", "no chain ran")
finish(sum(map(int, gold)) != 90, f"20 chains with no gold paid nothing, and 3 from a purse of 90 left {gold}")
