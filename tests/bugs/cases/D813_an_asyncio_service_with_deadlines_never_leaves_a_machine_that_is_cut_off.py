"""An asyncio service whose calls have deadlines keeps its routes on a machine that is cut off, though the shards have moved.

Promise: the library goes through a gateway for "whatever a worker refuses or cannot be reached for" (clients/README.md, P233), "a call may
be cancelled at any moment" (clients/python/README.md), and every shard serves again without one machine (P87).

Trigger: node 2 is cut off from the other two, and clients still reach it. The client knows only the gateways of the sound nodes. Each
request is a new session with one INCR, under `asyncio.timeout(2)`. We count from 10 s to 20 s after the shards have moved.

Control: the deadline is 5 s, which is longer than `op_timeout_ms`.
"""

import asyncio
import itertools
from collections import Counter

import tidemark.asyncio
from rig.case import CONTROL, finish_timed, need, until
from rig.client import PORT, address
from rig.cluster import confirmed_at, start_fleet
from rig.network import cut

SHARDS = 6


async def main() -> None:
    client = tidemark.asyncio.Client(*(f"redis://{address(node)}:{PORT}" for node in (0, 1)))
    counts: Counter[str] = Counter()

    async def serve(number: int) -> None:
        try:
            async with asyncio.timeout(5 if CONTROL else 2):
                await (await client.session()).incr(f"visits:{number}")
            counts["served"] += 1
        except (TimeoutError, tidemark.TidemarkError):
            counts["failed"] += 1

    async def load() -> None:
        async with asyncio.TaskGroup() as group:
            for number in itertools.count():
                group.create_task(serve(number))
                await asyncio.sleep(0.02)

    running = asyncio.create_task(load())
    await asyncio.sleep(2)
    need(counts["served"] and not counts["failed"], f"before the cut: {counts}")
    cut([2], [0, 1])
    need(await asyncio.to_thread(until, lambda: confirmed_at(0, SHARDS) == SHARDS, 30), "the shards did not move")
    await asyncio.sleep(10)
    counts.clear()
    await asyncio.sleep(10)
    need(not running.done(), "the load ended")
    finish_timed(counts["failed"] > counts["served"] / 20, f"from 10 to 20 s after every shard served again: {dict(counts)}")


start_fleet(3, SHARDS, copies=2)
asyncio.run(main())
