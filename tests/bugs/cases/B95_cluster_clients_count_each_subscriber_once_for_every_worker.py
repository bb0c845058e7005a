"""Through GLIDE's cluster client, one subscriber counts as many as there are workers.

Promise: GLIDE works unmodified on the cluster ports. PUBSUB counts the cluster's subscribers.

Trigger: `pubsub_numsub`, `pubsub_numpat`, `pubsub_shardnumsub` or `pubsub_channels`, with more than one worker. No fault.

--control has one worker. Needs valkey-glide.
"""

import asyncio

import glide
from rig.case import CONTROL, finish
from rig.client import CLUSTER_FAST, address
from rig.cluster import start_fleet
from rig.slots import at, owner, slots

glide.Logger.set_logger_config(glide.LogLevel.OFF)

fleet = start_fleet(1, 12, workers=1 if CONTROL else 4)
subscriber = at(owner(slots(), "room"))
subscriber.many([("SUBSCRIBE", "room"), ("PSUBSCRIBE", "lobby*"), ("SSUBSCRIBE", "room")])


async def main():
    client = await glide.GlideClusterClient.create(
        glide.GlideClusterClientConfiguration([glide.NodeAddress(address(0), CLUSTER_FAST)], request_timeout=5000)
    )
    return [
        await client.pubsub_numsub(["room"]),
        await client.pubsub_numpat(),
        await client.pubsub_shardnumsub(["room"]),
        await client.pubsub_channels(),
    ]


seen = asyncio.run(main())
finish(
    seen != [{b"room": 1}, 1, {b"room": 1}, [b"room"]],
    "with one subscriber, NUMSUB gave {}, NUMPAT {}, SHARDNUMSUB {} and CHANNELS {}".format(*tuple(seen)),
)
