"""When one machine loses power, Python's `client.run` stalls all its players for 1.25 s for each of that machine's workers.

Promise: the library leaves a silent server in about 1.25 s, and goes on by retries. The README: a batch "returns when
the slowest has ended".
Trigger: one machine of three goes silent. It has 12 workers, the default for 24 cores. The cluster has moved its shards before the
batch begins, and the client's first gateway is sound.

The control makes the same calls from a thread each.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import tidemark
from rig.case import CONTROL, finish_timed, need, until
from rig.client import PORT, address, durable
from rig.cluster import start_fleet
from rig.network import silence
from rig.slots import key_on

WORKERS = 12
SHARDS = 3 * WORKERS
fleet = start_fleet(3, SHARDS, {"lease_ms": 2000}, etcd=False, workers=WORKERS)
client = tidemark.Client(*(f"redis://{address(node)}:{PORT}" for node in range(3)))
players = [(client.session(), key_on(shard, SHARDS)) for shard in range(SHARDS)]


def tick():
    began = time.time()
    if CONTROL:
        list(ThreadPoolExecutor(SHARDS).map(lambda it: it[0].incr(it[1]), players))
    else:
        client.run(calls := [session.defer().incr(key) for session, key in players])
        [call.result() for call in calls]
    return time.time() - began


for _ in range(5):
    before = tick()
for session, _ in players:
    session.wait_committed()
silence(2)
fleet.kill(2)
need(
    until(lambda: all(isinstance(it, int) for it in durable(0).many([("INCR", key) for _, key in players])), 40), "the shards did not move"
)
took = tick()
finish_timed(
    took > 5, f"with every shard serving again, {SHARDS} players' calls took {took:.1f} s; before the fault they took {before:.3f} s"
)
