"""A user who may only subscribe takes every worker to over eight times its `max_memory`, with no data, and nothing is refused.

Promise: P45, a worker ends near its memory limit; subscriptions are not among the exceptions. P67: a gateway thread's
subscriptions take 64 MiB, and its limits cost other clients nothing.

Trigger: 240,000 channels, as for one a player, at each of three ports. Every worker keeps all subscriptions of every gateway thread and
every other worker's port, at about 800 bytes each. So the sum grows with the cluster, and is on each worker.

--control subscribes to 2,000 at each port.
"""

import time

from rig.case import CONTROL, finish
from rig.client import FAST, WORKER_FAST, is_refused
from rig.processes import resident_mib
from rig.users import login, start_guarded

SHARE = 64
cluster = start_guarded("user chat on >c &chat:* +subscribe", "--max-memory", f"{3 * SHARE}MiB", workers=3, shards=6)
workers, subscribers, count = cluster.pids("worker"), [], 0
before = max(map(resident_mib, workers))
for port in FAST, WORKER_FAST, WORKER_FAST + 1:
    client = login("chat", "c", port)
    subscribers.append(client)
    for first in range(0, 2000 if CONTROL else 240000, 1000):
        if is_refused(client("SUBSCRIBE", *(f"chat:{port}:{n}" for n in range(first, first + 1000)))):
            break
        for _ in range(999):
            client.read()
        count += 1000
time.sleep(3)
least = min(map(resident_mib, workers))
finish(
    least - before > SHARE + 3 * 64,
    f"with {count} subscriptions and no keys, the smallest worker has {least} MiB, from {before}, under a limit of {SHARE}",
)
