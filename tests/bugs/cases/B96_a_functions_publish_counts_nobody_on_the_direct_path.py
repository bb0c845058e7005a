"""At a worker's fast port, a function's PUBLISH returns 0 although that worker has a subscriber, who gets the message.

Promise: "PUBLISH counts this gateway's subscribers". EVAL there, and the same FCALL at the worker's durable port, return 1.

Trigger: FCALL on the direct path. No fault.

--control uses the worker's durable port, where plain commands do not go direct.
"""

from rig.case import CONTROL, finish
from rig.client import CLUSTER_DURABLE, CLUSTER_FAST, answered
from rig.cluster import start_fleet
from rig.slots import at, owner, slots

start_fleet(1, 4)
worker = owner(slots(0, CLUSTER_DURABLE if CONTROL else CLUSTER_FAST), "key")
subscriber, client = at(worker), at(worker)
subscriber("SUBSCRIBE", "lobby")
client(
    "FUNCTION", "LOAD", "#!lua name=game\nredis.register_function('tell', function() return redis.call('publish', 'lobby', 'hello') end)"
)
count = answered(client("FCALL", "tell", 1, "key"))
finish(count != 1, f"the function's PUBLISH returned {count}, and the subscriber heard {subscriber.read()[2]}")
