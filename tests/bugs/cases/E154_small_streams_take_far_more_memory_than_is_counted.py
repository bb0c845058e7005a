"""A worker that is filled with short streams holds two and a half times max_memory before any write gets OOM.

Promise: P45. docs/promises.md: "At the memory limit writes get OOM, a worker ends at most 2 MiB past it". It is E20 again
(journal/bug-E20-small-collections-are-undercounted.md), for a newer type.

Trigger: many streams of a few entries, such as one for each player. No fault is needed.

The worker's own memory is judged with a margin of a half, for its buffers and its allocator. With --control the keys are lists.
"""

from rig.case import CONTROL, finish_timed, until
from rig.client import FAST, Client, Err
from rig.cluster import Cluster
from rig.processes import anonymous_mib

LIMIT = 256
cluster = Cluster("cluster", "--shards", 4, "--workers", 1, "--max-memory", f"{LIMIT}MiB", "--op-timeout-ms", 20000)
assert cluster.start()
client, [worker] = Client(FAST), cluster.pids("worker")


def add(n):
    return ("RPUSH", f"inbox:{n}", "gold 5") if CONTROL else ("XADD", f"inbox:{n}", "*", "gold", 5)


for start in range(0, 2_000_000, 5000):
    errors = [it for it in client.many([add(n) for n in range(start, start + 5000)]) if isinstance(it, Err)]
    if errors:
        break
assert errors[0].startswith("OOM"), errors[0]
until(lambda: anonymous_mib(worker) <= LIMIT * 1.5, 15)
finish_timed(
    anonymous_mib(worker) > LIMIT * 1.5,
    f"at the first OOM under a limit of {LIMIT} MiB, with {client('DBSIZE')} keys, the idle worker holds {anonymous_mib(worker)} MiB",
)
