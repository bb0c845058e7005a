"""A transaction runs although its watched key has changed, if its shard moves and the client then lists the slots by itself.

Promise: P78, "EXEC runs only if what was read under WATCH still holds, through rollbacks, restarts and moves", which P85 extends to
the cluster ports. GLIDE works unmodified.

Trigger: a buyer with a GLIDE client of its own does WATCH stock, and GET stock (1). Someone else buys the last one. The shard moves,
and GLIDE's periodic check sees that. The buyer does MULTI, DECR stock, EXEC. The check comes every 60 s by default, and here every
second, though GLIDE still takes about 20 s to act. --default-period leaves it alone.

--control leaves out the move. Needs valkey-glide.
"""

import asyncio
import subprocess
import time

import glide
from rig.case import BIN, CONTROL, finish, no_scene, sys, until
from rig.client import CLUSTER_DURABLE, DURABLE, Client, address
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.slots import key_at, owner, slots, workers

glide.Logger.set_logger_config(glide.LogLevel.OFF)

options, patience = ({}, 80) if "--default-period" in sys.argv else ({"periodic_checks": glide.PeriodicChecksManualInterval(1)}, 40)
fleet = start_fleet(3, 12)
ranges, rival = slots(0, CLUSTER_DURABLE), Client(DURABLE, address(0))
home = next(it for it in workers(ranges) if it[0] == address(1))
key = key_at(ranges, home, "stock:")
assert rival("SET", key, 1) == "OK"


async def main():
    client = await glide.GlideClusterClient.create(
        glide.GlideClusterClientConfiguration([glide.NodeAddress(address(0), CLUSTER_DURABLE)], request_timeout=5000, **options)
    )

    async def route():
        """Where the client would send the key's commands. This names no key to the server, so it is never redirected."""
        try:
            return await client.custom_command(["CLUSTER", "MYID"], glide.SlotKeyRoute(glide.SlotType.PRIMARY, key))
        except glide.GlideError:
            return None

    first = await route()
    assert first
    await client.watch([key])
    assert await client.get(key) == b"1"
    assert rival("DECR", key) == 0
    drain = None if CONTROL else spawn([BIN, "drain", 1, "--config", fleet.config], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    began = time.time()
    while not (has_followed := await route() not in (first, None)) and time.time() - began < (20 if CONTROL else patience):
        await asyncio.sleep(0.2)
    waited = time.time() - began
    if not has_followed and owner(slots(0, CLUSTER_DURABLE), key) != home:
        no_scene("the slot moved, but the client did not list the slots again")
    batch = glide.ClusterBatch(is_atomic=True)
    batch.decr(key)
    try:
        reply = await client.exec(batch, raise_on_error=True)
    except glide.GlideError as error:
        reply = repr(error)
    stock = int(rival("GET", key))
    if stock == 0 and drain and not (until(lambda: drain.poll() is not None, 30) and drain.returncode == 0):
        no_scene("the drain failed")
    finish(
        stock != 0,
        f"the watched key changed, and after {waited:.0f} s the client sent EXEC to {'another' if has_followed else 'the same'} worker: "
        f"it gave {reply}, and the stock is {stock}",
    )


asyncio.run(main())
