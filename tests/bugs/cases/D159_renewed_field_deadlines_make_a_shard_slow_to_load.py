"""Renewing the deadline of a large hash field builds a log that takes minutes to load, so one killed worker is a long outage.

Promise: P20. "Within 30 s of the last fault, with no operator, the cluster is healthy and every surviving operation commits."

Trigger: HEXPIRE (or HPERSIST, or HGETEX with a time) is sent again and again for a field with a large value, as a sliding expiry does.
Later the shard is loaded: here its worker is killed once. The renewals may be spread over any time. This script sends them at once.

With --control the same number of EXPIREs renew the key's deadline instead.
"""

import glob
import os
import signal
import time

from rig.case import CONTROL, finish_timed, say, until
from rig.client import DURABLE, Client
from rig.cluster import Cluster
from rig.disks import size_of

VALUE, SECONDS, MOST = os.urandom(16 << 20), 80, 200_000
cluster = Cluster("cluster", "--shards", 2, "--workers", 1, "--op-timeout-ms", 20000)
assert cluster.start()
client = Client()
assert client("HSET", "replays", "final", VALUE) == 1
client.commit()
assert until(lambda: glob.glob(f"{cluster.dir}/node-0/shard-*/*.snap"), 20)
time.sleep(3)
renewal = ("EXPIRE", "replays", 3600) if CONTROL else ("HEXPIRE", "replays", 3600, "FIELDS", 1, "final")
end, count = time.time() + SECONDS, 0
while time.time() < end and count < MOST:
    assert client(*renewal) in (1, [1])
    count += 1
client.commit()
log_bytes = sum(size_of(path) for path in glob.glob(f"{cluster.dir}/node-0/shard-*/*.log"))
say(f"{count} renewals are committed, and the logs have {log_bytes >> 10} KiB; killing the worker")
[worker], killed_at = cluster.pids("worker"), time.time()
os.kill(worker, signal.SIGKILL)
time.sleep(0.5)


def serves():
    try:
        return Client(DURABLE, timeout=1)("HSTRLEN", "replays", "final") == len(VALUE)
    except OSError:
        return False


is_back = until(lambda: serves() and cluster.status()["healthy"], 33)
took = time.time() - killed_at
finish_timed(
    took > 30,
    f"after {count} renewals and one kill, a shard of 16 MiB "
    + (f"served again in {took:.1f} s" if is_back else f"was still out after {took:.0f} s"),
)
