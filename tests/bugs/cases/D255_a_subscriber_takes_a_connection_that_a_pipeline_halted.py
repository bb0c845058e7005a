# Expected to fail: open bug D255.
"""A subscriber of default valkey.asyncio fails for ever if its pool gives it a connection that a pipeline of writes has halted.

Promise: before SESSION BEGIN, a halt ends by itself, and the library reconnects (P30).
Trigger: on the session port, a pipeline's second write gets OOM, and the program then subscribes. With --control there is no write.
"""

import asyncio

import valkey.asyncio
from rig.case import CONTROL, finish, need
from rig.client import PORT
from rig.cluster import start_up

start_up("--max-memory", "8MiB")


async def main() -> None:
    client = valkey.asyncio.Valkey(host="127.0.0.1", port=PORT)
    try:
        while not CONTROL:
            await client.pipeline(transaction=False).delete("{a}none").rpush("{b}filler", "x" * 500_000).execute()
    except valkey.ResponseError as error:
        need("maxmemory" in str(error), f"a write got {error}")
    subscriber, errors = client.pubsub(), []
    for _ in range(10):
        try:
            await subscriber.subscribe("news")
            if await subscriber.get_message(timeout=30):
                finish(False, f"it subscribed after {len(errors)} errors")
        except valkey.ValkeyError as error:
            errors.append(error)
    need(len(errors) == 10, "a subscription had no answer")
    finish(True, f"ten tries failed, the last with {errors[-1]}")


asyncio.run(main())
