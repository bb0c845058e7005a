"""Promise: committed is for ever (P1).

Trigger: one copy, and a shard of 190 MiB. One bit of its files rots, 3 MB from the start. The scrub finds it, and begins to write the
shard again from memory. The worker is killed before that ends. Then none of the 3,000 keys can be read, though only one is damaged, and
no command saves the rest.
In the control the kill comes after the repair.
"""

import os
import signal
import time

from rig.case import CONTROL, finish_timed, forbid, need, say, until
from rig.client import DURABLE, Client, ask, is_refused
from rig.cluster import Cluster, start
from rig.disks import size_of

KEYS, value = 3000, os.urandom(64 << 10)
cluster = start(Cluster("c", "--shards", 1, "--workers", 1, "--lease-ms", 3000, "--op-timeout-ms", 10000))
client = Client()
for n in range(KEYS):
    need(client("SET", f"key{n}", value) == "OK", "a write failed")
client.commit()


def is_settled():
    before = list(map(size_of, cluster.files()))
    time.sleep(1.5)
    return before == list(map(size_of, cluster.files()))


# A shard that has only grown may be compacted after a restart, which would delete the damaged file.
for _ in range(2):
    need(until(is_settled, 40), "the files did not settle")
    say([(os.path.basename(path), size_of(path)) for path in cluster.files()])
    cluster.stop()
    start(cluster)  # the scrub starts again at the first file
[worker], path = cluster.pids("worker"), next(path for path in cluster.files() if size_of(path) > 4 << 20)
stat = os.stat(path)
with open(path, "r+b") as file:
    file.seek(3_000_000)
    byte = file.read(1)[0]
    file.seek(3_000_000)
    file.write(bytes([byte ^ 1]))
    file.flush()
    os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
    os.fsync(file.fileno())  # as rot does, leave no trace
need(until(lambda: cluster.log("could not be read back"), 60, 0.005), "the scrub did not find the damage")
if CONTROL:
    time.sleep(2)
    need(cluster.healthy(60), "the repair did not end")
os.kill(worker, signal.SIGKILL)
time.sleep(1)
cluster.healthy(15)
size = ask("DBSIZE", port=DURABLE)
say(cluster.shard_problems())
forbid(size != KEYS and (not is_refused(size) or cluster.has_lost_a_shard()), f"confirmed keys are lost, and DBSIZE gives {size}")
finish_timed(size != KEYS, f"of {KEYS} confirmed keys, DBSIZE gives {str(size)[:50]}")
