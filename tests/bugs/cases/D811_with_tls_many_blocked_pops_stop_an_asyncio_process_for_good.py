"""With TLS and redis-py 6 or 7, a few hundred blocking pops keep the asyncio library connecting for ever, and stop its event loop.

Promise: Python "works with TLS" (P235), on any redis-py from 6 (pyproject.toml). Each blocking command has a connection to itself.

Trigger: no fault. 600 sessions of one process each wait for a job, which is there already. Each connection loads the system's
authorities anew, on the event loop. Together that takes longer than a call's timeout, so all are closed and made again.

Control: the same with redis-py 8.2, which shares one TLS context.
"""

import asyncio
import ssl
import sys
import time
from contextlib import suppress
from unittest import mock

from rig.case import CONTROL, TOOLS, finish_timed, need, say
from rig.client import DURABLE, PORT, address
from rig.tls import TlsClient, TlsFleet, make_authority, make_certificate

if not CONTROL:
    sys.path.insert(0, f"{TOOLS}/redis-py-7")

import redis
import tidemark.asyncio

CONSUMERS, BATCH, SECONDS = 600, 50, 45
URL = f"rediss://{address(0)}:{PORT}?ssl_ca_certs={TlsFleet.pki}/ca.pem&ssl_check_hostname=false"


def contexts_of_a_blocking_batch() -> int:
    """The blocking client makes them in threads, so it would only be slow."""
    with tidemark.Client(URL) as client, mock.patch("ssl.create_default_context", wraps=ssl.create_default_context) as make:
        calls = [client.session().defer().execute("BLPOP", f"none:{number}", 0.01) for number in range(BATCH)]
        client.run(calls)
        need(all(call.result() is None for call in calls), "a pop of the batch got something")
    return make.call_count


async def main() -> None:
    contexts = contexts_of_a_blocking_batch()
    say(f"{BATCH} pops of the blocking client made {contexts} TLS contexts")
    client = tidemark.asyncio.Client(URL)
    sessions = [await client.session() for _ in range(CONSUMERS)]
    served = []

    async def consume(number: int) -> None:
        while True:
            with suppress(tidemark.UnavailableError):
                served.append(await sessions[number].execute("BLPOP", f"jobs:{number}", 5))
                return

    tasks, began, stall_s = [asyncio.create_task(consume(number)) for number in range(CONSUMERS)], time.time(), 0.0
    while not all(task.done() for task in tasks) and time.time() < began + SECONDS:
        before = time.time()
        await asyncio.sleep(0.1)
        stall_s = max(stall_s, time.time() - before)
    line = f"{len(served)} of {CONSUMERS} got their jobs in {time.time() - began:.0f} s, and the loop stood still for up to {stall_s:.1f} s"
    finish_timed(len(served) < CONSUMERS or contexts >= BATCH, line)


make_authority(TlsFleet.pki)
make_certificate(TlsFleet.pki)
need(TlsFleet("fleet", 1, shards=4, copies=1).start().healthy(60), "the cluster did not start")
pushed = TlsClient(DURABLE, address(0), 30).many([("RPUSH", f"jobs:{number}", "job") for number in range(CONSUMERS)])
need(pushed == [1] * CONSUMERS, "no jobs")
say("redis-py", redis.__version__)
asyncio.run(main())
