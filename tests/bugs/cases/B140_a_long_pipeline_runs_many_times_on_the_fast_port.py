"""On the fast port, the start of a long pipeline runs many times, with no fault.

Promise: redis-py is never made to send a pipeline again (P98).
Trigger: default `redis.asyncio` sends an INCR and 20,000 slow scripts of 16 kB. Unless the excess is refused, its write times out
after 5 s, and it sends everything again. With --control there are 20 scripts.
"""

import asyncio

import redis.asyncio
from rig.case import CONTROL, finish_timed, need, until
from rig.client import FAST, Err, ask
from rig.cluster import Cluster, start

start(Cluster("a", "--workers", 2, "--lease-ms", 3000))


async def load() -> str:
    pipeline = redis.asyncio.Redis(port=FAST, host="127.0.0.1").pipeline(transaction=False)
    pipeline.incr("runs")
    for _ in range(20 if CONTROL else 20_000):
        pipeline.eval("for turn = 1, 300000 do end", 1, "runs", b"x" * 16_000)
    try:
        return f"{len(await asyncio.wait_for(pipeline.execute(), 15))} replies and no error"
    except (redis.RedisError, TimeoutError) as error:
        return f"{type(error).__name__} {str(error)[-300:]}"


outcome = asyncio.run(load())
runs = need(until(lambda: not isinstance(reply := ask("GET", "runs", port=FAST), Err) and reply, 20), "the counter cannot be read")
finish_timed(int(runs) > 1, f"one INCR at the head of the pipeline ran {int(runs)} times, and the client got {outcome}")
