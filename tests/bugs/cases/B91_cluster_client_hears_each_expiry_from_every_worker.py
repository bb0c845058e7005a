"""A stock cluster client is told of each key's expiry once for every worker, and not once.

Promise: P83 (the event of an expiry comes exactly once), P85 (redis-py's RedisCluster works unmodified).
Trigger: RedisCluster(...).keyspace_notifications().subscribe_keyevent("expired"). There is no fault.

The subscriber here does what redis-py does. With --redis-py the real library is used, which needs release 8.
With --control it subscribes once, at the durable port.
"""

import collections
import threading
import time

from rig.case import BEGAN, CONTROL, finish_timed, forbid, sys, until
from rig.client import CLUSTER_DURABLE, DURABLE, Client, address
from rig.cluster import start_up
from rig.slots import owners

start_up("--nodes", 2)
keys, heard = [f"offer:{n}" for n in range(20)], collections.Counter()
workers = sorted(set(owners(keys).values()))


def listen(host, port):
    connection = Client(port, host)
    assert connection("SUBSCRIBE", "__keyevent@0__:expired")[0] == b"subscribe"
    return lambda: connection.read()[2].decode()


def count(read):
    try:
        while time.time() < BEGAN + 100:
            heard[read()] += 1
    except OSError:
        pass


if CONTROL:
    readers = [listen(address(0), DURABLE)]
elif "--redis-py" in sys.argv:
    import logging

    import redis

    logging.disable()
    events = redis.RedisCluster(address(0), CLUSTER_DURABLE).keyspace_notifications()
    events.subscribe_keyevent("expired")
    time.sleep(1)
    readers = [lambda: getattr(events.get_message(timeout=0.1), "key", None)]
else:
    readers = [listen(*worker) for worker in workers]
for read in readers:
    threading.Thread(target=count, args=[read], daemon=True).start()

assert Client(DURABLE, address(0)).many([["SET", key, 1, "PX", 100] for key in keys]) == ["OK"] * len(keys)
until(lambda: all(heard[key] for key in keys), 10)
time.sleep(2)
forbid(any(heard[key] > 1 for key in keys), f"{len(keys)} keys expired, and the client heard {sum(heard[key] for key in keys)} events")
finish_timed(
    any(heard[key] != 1 for key in keys),
    f"{len(keys)} keys expired on {len(workers)} workers, and the client heard {sum(heard[key] for key in keys)} events",
)
