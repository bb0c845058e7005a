"""After an outage, pops whose time ran out long ago take confirmed jobs, which default GLIDE drops.

Promise: a blocking pop gives each element to one client, and loses one only if its client or gateway dies (P79).

Trigger: a GLIDE consumer polls an empty list with `blpop(key, 1)`, and its gateway is cut off from the other nodes for 15 s. GLIDE gives
each call up half a second after its timeout, and keeps its connection. Jobs are pushed near the end. The control has no cut.
"""

import asyncio

import glide
from rig.case import CONTROL, finish, need
from rig.client import DURABLE, address, call, settled
from rig.cluster import start_fleet
from rig.network import cut, heal
from rig.slots import key_on

glide.Logger.set_logger_config(glide.LogLevel.OFF)
JOBS = 20
fleet = start_fleet(3, 6)
key = key_on(fleet.shards_on(0)[0], 6)
got: list[object] = []
errors: list[str] = []


async def consume() -> None:
    client = await glide.GlideClient.create(glide.GlideClientConfiguration([glide.NodeAddress(address(2), DURABLE)]))
    while True:
        try:
            if reply := await client.blpop([key], 1):
                got.append(reply)
        except glide.GlideError as error:
            errors.append(str(error)[:30])
            await asyncio.sleep(0.01)


async def main() -> None:
    consumer = asyncio.create_task(consume())
    await asyncio.sleep(2.5)
    if not CONTROL:
        cut([2], [0, 1])
    await asyncio.sleep(15)
    need(await asyncio.to_thread(call, 0, "RPUSH", key, *range(JOBS)) == JOBS, "the push was not confirmed")
    heal()
    await asyncio.sleep(10)
    consumer.cancel()
    left = settled(0, "LLEN", key)
    finish(len(got) + left != JOBS, f"of {JOBS} confirmed jobs {len(got)} arrived and {left} are left; {len(errors)} errors: {set(errors)}")


asyncio.run(main())
