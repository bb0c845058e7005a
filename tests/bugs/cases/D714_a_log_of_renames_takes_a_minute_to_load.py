# Expected to fail: open bug D714.
"""A shard whose log has many renames loads tens of times more slowly on several cores than on one.

Promise: every shard serves again within 30 s of the last fault (P20), and "loading a shard takes about 10 ms of a core for each
megabyte" (the design, Followers).

Trigger: a shard has 3 million small keys. Clients rename them for half a minute, as from job:7:0 to job:7:1, and its worker is
then killed. The case needs two cores or more.

With --control the successor has only one core, and so loads the same files on one thread.
"""

import os
import signal
import time

from rig.case import CONTROL, finish_timed, need, until
from rig.client import FAST, Client, ask
from rig.cluster import Cluster, start

GROUPS, KEYS, RENAMES = 300, 10_000, 5_000_000
need(len(os.sched_getaffinity(0)) > 1, "it needs two cores")
cluster = start(Cluster("cluster", "--shards", 1, "--workers", 1))
client = Client(FAST)


def for_group(group: int, call: str) -> None:
    script = f"for i = 1, {KEYS} do local job = '{{a}}{group}:' .. i .. ':' redis.call({call}) end"
    need(client("EVAL", script, 1, "{a}") is None, "a script was refused")


for group in range(GROUPS):
    for_group(group, "'SET', job .. 0, string.rep('v', 100)")
for turn in range(RENAMES // KEYS):
    stage, group = divmod(turn, GROUPS)
    for_group(group, f"'RENAME', job .. {stage}, job .. {stage + 1}")
if CONTROL:
    for thread in os.listdir(f"/proc/{cluster.process.pid}/task"):
        os.sched_setaffinity(int(thread), {min(os.sched_getaffinity(0))})
megabytes, worker = sum(map(os.path.getsize, cluster.files())) >> 20, cluster.worker_of(0)
os.kill(worker, signal.SIGKILL)
began = time.time()
until(lambda: ask("DBSIZE", port=FAST) == GROUPS * KEYS, 180)
outage = time.time() - began
finish_timed(outage > max(10, 0.02 * megabytes), f"with {megabytes} MiB of files, the shard served again {outage:.1f} s after the kill")
