# Expected to fail: open bug A624.
"""A gateway wakes from a pause, and goes on with a FLUSHALL whose client has left. That removes later keys, which were confirmed.

Promise: P262, P42. After a gap a gateway drops a write with no token if its client has hung up, and a confirmed FLUSHALL removes no later key.
Trigger: redis-py with a timeout of a second sends FLUSHALL to the session port. The gateway pauses between two shards. The client gives up,
flushes through another gateway, and has new keys confirmed. The first gateway wakes.
A worker is held for a tenth of a second, only so that the pause comes in the middle of the flush.

--control pauses the gateway just before the FLUSHALL arrives.
"""

import signal
import time
from contextlib import suppress

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from rig.case import CONTROL, finish, in_background, need
from rig.client import PORT, address, durable, settled
from rig.cluster import start_fleet
from rig.processes import signal_all
from rig.slots import keys_by_shard

fleet = start_fleet(3, 12)
gateway, worker = fleet.pids(1, "gateway"), fleet.pids(next(node for node in range(3) if 0 in fleet.shards_on(node)), "worker")
keys = keys_by_shard(12)


def flush(client: redis.Redis) -> None:
    with suppress(redis.TimeoutError):
        client.flushall()


def count_lost() -> int:
    client = redis.Redis(address(1), PORT, socket_timeout=1, retry=Retry(NoBackoff(), 0))
    client.ping()
    signal_all(gateway if CONTROL else worker, signal.SIGSTOP)
    time.sleep(0.02)
    flushing = in_background(lambda: flush(client))
    time.sleep(0.1)
    signal_all(gateway, signal.SIGSTOP)
    time.sleep(0.02)
    signal_all(worker, signal.SIGCONT)
    flushing.join()
    need(set(durable(0).many([("FLUSHALL",), *(("SET", key, "new") for key in keys)])) == {"OK"}, "the later writes failed")
    time.sleep(0.5)
    signal_all(gateway, signal.SIGCONT)
    time.sleep(2.5)
    values = settled(0, "MGET", *keys)
    need(isinstance(values, list), f"the keys cannot be read: {values}")
    return values.count(None)


lost = [count_lost() for _ in range(3)]
finish(any(lost), f"three times, 12 keys were confirmed after the flush, and then {lost} were gone")
