"""A cancelled blocking pop of the asyncio library takes a later job, if the process has forked since it connected.

Promise: "A forked child ... shares no connection or id with it" (clients/README.md, rule 8). A client that hangs up "takes nothing"
(docs/clients.md, Blocking commands), and with a token no element is lost (P79).

Trigger: a consumer hands its first job to a ProcessPoolExecutor, which forks. It then waits for another job, and gives up after half a
second, as at a shutdown. A second later a job is pushed and confirmed. Nobody waits for it, but it is gone.

Control: the job is handed to a thread, so nothing forks.
"""

import asyncio
import multiprocessing
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress

import tidemark.asyncio
from rig.case import CONTROL, finish, need
from rig.client import PORT, address, answered, call
from rig.cluster import start_up


async def main() -> None:
    pool = ThreadPoolExecutor(1) if CONTROL else ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
    async with tidemark.asyncio.Client(f"redis://{address(0)}:{PORT}") as client:
        session = await client.session()
        _, job = await session.execute("BLPOP", "jobs", 0)
        need(await asyncio.get_running_loop().run_in_executor(pool, len, job) == len("first"), "the first job was not done")
        await session.wait_committed()
        with suppress(TimeoutError):
            await asyncio.wait_for(session.execute("BLPOP", "jobs", 0), 0.5)
    await asyncio.sleep(1)
    need(call(0, "RPUSH", "jobs", "second") == 1, "the job was not confirmed")
    await asyncio.sleep(2)
    left = answered([call(0, "LRANGE", "jobs", 0, -1)])[0]
    finish(left != [b"second"], f"a job was pushed after the only consumer had cancelled its pop and closed its client. The queue has {left}")


start_up()
need(call(0, "RPUSH", "jobs", "first") == 1, "no job")
asyncio.run(main())
