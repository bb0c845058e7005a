"""Under uvloop, which uvicorn picks by default, a cancelled pop takes a later job, and a call whose connection breaks never ends.

Promise: a client that hangs up "takes nothing" (docs/clients.md), and a call is retried at another gateway, or ends in its time
(clients/README.md).

Trigger: the event loop is uvloop's. A pop is cancelled, and a job is pushed a second later. Then the gateways are killed under a pop
of 2 s, and start again.

Control: the loop is asyncio's.
"""

import asyncio
import signal
from contextlib import suppress

import tidemark.asyncio
import uvloop
from rig.case import CONTROL, finish_timed, forbid, need
from rig.client import PORT, address, answered, call
from rig.cluster import start_fleet
from rig.processes import signal_all

NODES = range(3)


async def main() -> None:
    client = tidemark.asyncio.Client(*(f"redis://{address(node)}:{PORT}" for node in NODES))
    consumer, player = await client.session(), await client.session()
    await consumer.execute("BLPOP", "jobs", 0.05)
    with suppress(TimeoutError):
        await asyncio.wait_for(consumer.execute("BLPOP", "jobs", 0), 0.5)
    await asyncio.sleep(1)
    need(call(0, "RPUSH", "jobs", "job") == 1, "the job was not confirmed")
    await asyncio.sleep(2)
    left = answered([call(0, "LRANGE", "jobs", 0, -1)])[0]
    forbid(left != [b"job"], f"a job was pushed after the only consumer had cancelled its pop. The queue has {left}")

    pop = asyncio.create_task(player.execute("BLPOP", "other", 2))
    await asyncio.sleep(0.5)
    signal_all([pid for node in NODES for pid in fleet.pids(node, "gateway")], signal.SIGKILL)
    _, hung = await asyncio.wait([pop], timeout=45)
    finish_timed(bool(hung), f"a pop of 2 s {'still hangs 45 s' if hung else 'ended'} after the gateways were killed")


fleet = start_fleet(len(NODES), 3)
(asyncio if CONTROL else uvloop).run(main())
