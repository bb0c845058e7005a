"""With no fault, one session's `xread(block=...)` stalls other players for 10 s, and then ends in doubt itself.

Promises: P70 (an option that cannot be honoured is refused), redis-py's arguments, blocking commands work with tokens.
clients/README.md advises a stock client for blocking commands, but also says that these libraries send them to the gateways.
The native libraries refuse them. Refusing this one would satisfy this script too.
Trigger: plain use of Python's asyncio client: `session.xread({"events": "$"}, block=12000)` on a quiet stream.

The control does not block.
"""

import asyncio
import time

import redis
import tidemark
import tidemark.asyncio
from rig.case import CONTROL, finish_timed, need
from rig.client import PORT
from rig.cluster import Cluster

cluster = Cluster("c", "--shards", 4, "--workers", 1)
need(cluster.start(), "the cluster did not start")


async def main():
    async with tidemark.asyncio.Client(f"redis://127.0.0.1:{PORT}") as client:
        reading = asyncio.ensure_future((await client.session()).xread({"events": "$"}, block=None if CONTROL else 12000))
        await asyncio.sleep(0.01)
        began = time.time()
        await client.session()
        waited = time.time() - began
        try:
            outcome = repr(await reading)
        except (tidemark.TidemarkError, redis.RedisError) as error:
            outcome = type(error).__name__
        return waited, outcome, time.time() - began


waited, outcome, took = asyncio.run(main())
finish_timed(
    waited > 3 or outcome == "InDoubtError",
    f"another player's new session took {waited:.1f} s, and xread gave {outcome} after {took:.0f} s",
)
