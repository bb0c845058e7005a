"""On a shard that has logged much before, a log that is slow to load is not compacted, so one killed worker is a long outage.

Promise: P20. "Within 30 s of the last fault, with no operator, the cluster is healthy and every surviving operation commits."

Trigger: a shard has taken 5 GB of ordinary overwrites since it was loaded, all long compacted. Then a string of 60 MiB has its
deadline set and removed for a while, and the worker is killed once.

With --control the earlier writes are left out. The files never take more than a few hundred MB.
"""

import glob
import os
import signal
import time

from rig.case import CONTROL, finish_timed, until
from rig.client import DURABLE, Client
from rig.cluster import Cluster

cluster = Cluster("cluster", "--shards", 1, "--workers", 1, "--op-timeout-ms", 20000)
assert cluster.start()
client, blob = Client(), os.urandom(1 << 20)


def snapshots():
    return sorted(glob.glob(f"{cluster.dir}/node-0/shard-0/*.snap"))


assert client("SETRANGE", "map", 60 << 20, "x") > 0
if not CONTROL:
    for _ in range(5000):
        assert client("SET", "blob", blob) == "OK"
    client.commit()
    until(lambda: len(snapshots()) == 1, 20)
    old = snapshots()
    for _ in range(400):  # until one more snapshot begins, so that the log holds none of them
        assert client("SET", "blob", blob) == "OK"
        client.commit()
        if snapshots() != old:
            break
end, count = time.time() + 48, 0
while time.time() < end and count < 200_000:
    assert client("EXPIRE", "map", 3600) == client("PERSIST", "map") == 1
    count += 2
client.commit()
[worker], killed_at = cluster.pids("worker"), time.time()
os.kill(worker, signal.SIGKILL)
time.sleep(0.5)


def serves():
    try:
        return Client(DURABLE, timeout=1)("EXISTS", "map") == 1
    except OSError:
        return False


is_back = until(lambda: serves() and cluster.status()["healthy"], 32)
took = time.time() - killed_at
finish_timed(
    took > 30,
    f"after {count} changes of a deadline and one kill, a shard of 61 MiB "
    + (f"served again in {took:.1f} s" if is_back else f"was still out after {took:.0f} s"),
)
