# Expected to fail: open bug B639.
"""After a drain, default GLIDE runs a batch's commands on one key in any order, and reports success.

Promise: P37, P85, P113. Pipelined commands on one slot keep their order, and "moving a shard reorders nothing".
Trigger: a node is drained while the client is idle. Then it sends batches that set one key to 1, 2 ... 50. No fault, and nothing is sent twice.

--control leaves out the drain.
"""

import asyncio
import time

import glide
from rig.case import CONTROL, finish, need
from rig.client import CLUSTER_DURABLE, address, settled
from rig.cluster import start_fleet
from rig.slots import key_at, slots, workers

fleet = start_fleet(3, 12)
ranges = slots(0, CLUSTER_DURABLE)
key = key_at(ranges, workers(ranges)[2])


async def main() -> None:
    client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration([glide.NodeAddress(address(0), CLUSTER_DURABLE)]))
    await client.set(key, "0")
    need(CONTROL or fleet.run("drain", 2)[0] == 0, "the drain failed")
    began, wrong, confirmed = time.time(), [], 0
    for _ in range(40):
        await asyncio.sleep(0.25)
        batch = glide.ClusterBatch(is_atomic=False)
        for number in range(1, 51):
            batch.set(key, str(number))
        try:
            if await client.exec(batch, raise_on_error=False) != ["OK"] * 50:
                continue
        except glide.RequestError:
            continue
        confirmed += 1
        if (value := settled(0, "GET", key)) != b"50":
            wrong.append((round(time.time() - began, 1), int(value)))
    need(confirmed, "no batch was confirmed")
    finish(wrong, f"of {confirmed} confirmed batches, {len(wrong)} left an earlier value; seconds after the drain, and value: {wrong[:1] + wrong[-1:]}")


asyncio.run(main())
