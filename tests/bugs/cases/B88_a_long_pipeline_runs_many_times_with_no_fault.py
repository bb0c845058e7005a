"""Promise: each operation is applied once (P2), and redis-py is never made to send a pipeline again. The contract calls this a limit (B45).

Trigger: no fault. Default `redis.asyncio` sends one pipeline to the session port: an INCR, and then 190 MB of SETs of 1 kB. The gateway
reads only 64 MiB ahead, and the rest as it commits. The client's write times out after 5 s, and it sends everything again. The control
is the same on Valkey.
"""

import asyncio
import time

import redis.asyncio
from rig.case import CONTROL, finish_timed, need, until
from rig.client import Err, ask
from rig.cluster import Cluster, start
from rig.servers import start_valkey

MB = 190
port = start_valkey() if CONTROL else start(Cluster("a", "--workers", 2, "--lease-ms", 3000)).port


async def load():
    client = redis.asyncio.Redis(port=port, host="127.0.0.1")
    pipeline = client.pipeline(transaction=False)
    pipeline.incr("runs")
    for n in range(MB * 1000):
        pipeline.set(f"k{n % 20000}", b"x" * 1000)
    try:
        return f"{len(await asyncio.wait_for(pipeline.execute(), 50))} replies and no error"
    except Exception as error:  # noqa: BLE001 (whatever it raises is the outcome)
        return repr(error)[:80]


outcome = asyncio.run(load())
time.sleep(1)
runs = until(lambda: not isinstance(reply := ask("GET", "runs", port=port), Err) and (reply or b"0"), 20)
need(runs, "the counter cannot be read")
finish_timed(int(runs) > 1, f"one INCR at the head of {MB} MB ran {int(runs)} times, and the client got {outcome}")
