# Expected to fail: open bug A619.
"""A gateway that is cut off from one node keeps the writes of clients that have hung up, and runs them over later confirmed ones.

Promise: P262, P36. A gateway that has been "cut off for a lease" drops a write with no token "if the client has hung up. Only a hang-up
that the network delays can escape this."

Trigger: nodes 1 and 2 are cut apart, and both still reach the leader. A second later, a redis-py client on each port of node 2's gateway
sends a SET for a shard of node 1, and gives up after 0.3 s. A second after that it sets the key anew at node 0, which confirms that.
Then the cut ends.

--control cuts node 2 off from the leader too, which is the worse fault.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from rig.case import CONTROL, finish, need
from rig.client import DURABLE, FAST, PORT, address, answered, durable, settled
from rig.cluster import settle, start_fleet
from rig.network import between, heal
from rig.slots import tags

SHARDS = 6
fleet = start_fleet(3, SHARDS)
settle(fleet)
tag = tags(SHARDS)[fleet.shards_on(1)[0]]
ports = {f"{tag}session": PORT, f"{tag}fast": FAST, f"{tag}durable": DURABLE}


def give_up_on(key: str) -> bool:
    with redis.Redis(address(2), ports[key], socket_timeout=0.3, retry=Retry(NoBackoff(), 0)) as client, suppress(redis.TimeoutError):
        client.set(key, "old")
        return False
    return True


answered(durable(2).many([("SET", key, "first") for key in ports]))
between([2], [0, 1] if CONTROL else [1], "drop")
time.sleep(1)
with ThreadPoolExecutor(len(ports)) as pool:
    need(all(pool.map(give_up_on, ports)), "a write was answered in the cut")
time.sleep(1)
answered(durable(0).many([("SET", key, "new") for key in ports]))
heal()
need(fleet.healthy(40), "the cluster did not recover")
time.sleep(3)
values = [answered(settled(0, "GET", key)) for key in ports]
finish(values != [b"new"] * 3, f"after 'new' was confirmed, the keys of the session, fast and durable ports hold {values}")
