"""A node that starts while it is cut off keeps the writes of clients that have hung up, and runs them over later confirmed ones.

Promise: a gateway that has been "cut off for a lease" reads each connection to its end, "and drops that write if the client has hung up".

Trigger: node 2 is down, and starts again while it cannot reach the other two. Five seconds later, a redis-py client on each port of its
gateway sends a SET, gives up after 0.3 s, and sets the key anew at node 0, which confirms that. Then the cut ends.

--control starts the node just before the same cut.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from rig.case import CONTROL, finish, need
from rig.client import DURABLE, FAST, PORT, address, answered, durable, settled
from rig.cluster import start_fleet
from rig.network import cut, heal

PORTS = {"session": PORT, "fast": FAST, "durable": DURABLE}


def give_up_on(key):
    client = redis.Redis(address(2), PORTS[key], socket_timeout=0.3, retry=Retry(NoBackoff(), 0))
    with suppress(redis.RedisError):
        client.set(key, 1)
    client.close()


fleet = start_fleet(3, 6)
fleet.kill(2)
time.sleep(2)
if CONTROL:
    need(fleet.start(2).healthy(40), "node 2 did not come back")
cut([2], [0, 1])
if not CONTROL:
    fleet.start(2)
time.sleep(5)

with ThreadPoolExecutor(len(PORTS)) as pool:
    list(pool.map(give_up_on, PORTS))
answered(durable(0).many([("SET", key, 2) for key in PORTS]))
heal()
need(fleet.healthy(40), "the cluster did not recover")
time.sleep(1)
old = [key for key in PORTS if int(settled(0, "GET", key)) != 2]
finish(old, f"abandoned writes overwrote confirmed ones from these ports: {old}" if old else "every confirmed write stands")
