"""P58: damaged files are found, and written again. docs/design.md: parity mends a run of 64 bytes in any write.

Trigger: with one copy, a bit of a snapshot's header rots while the cluster is stopped. The load says nothing, and the scrub from then on
takes that flaw for a torn write, so the file is never written again. Its parity is spent, and one more rotten bit loses the shard.

With `--control` the first bit is in a record, so the file is written again. With `--running` it rots while the cluster runs.
"""

import os
import sys
import time

from rig.case import CONTROL, finish_timed, forbid, need, say, until
from rig.client import fast
from rig.cluster import Cluster
from rig.loads import load_keys

IS_RUNNING = "--running" in sys.argv
cluster = Cluster("cluster", "--shards", 1, "--workers", 1)


def snapshot() -> str:
    return max((path for path in cluster.files() if path.endswith(".snap")), default="")


def flip(path: str, at: int) -> None:
    with open(path, "r+b", 0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)


need(cluster.start(), "the cluster did not start")
while not snapshot():
    load_keys(fast(), 8, 300_000)
time.sleep(3)
first = snapshot()
if not IS_RUNNING:
    cluster.stop()
flip(first, 50_000 if CONTROL else 20)
need(IS_RUNNING or cluster.start(), "the cluster did not start again")
is_replaced = until(lambda: not os.path.exists(first), 30)
need(cluster.healthy(), "the cluster is not healthy")
say(f"the damaged file was replaced: {is_replaced}; warnings: {cluster.log('WARN', 'ERROR')}")
cluster.stop()
flip(snapshot(), 100_000)
cluster.start(wait=5)
is_lost = until(lambda: any("No copy has it" in it for it in cluster.shard_problems()), 3)
need(is_lost or cluster.healthy(), "the shard neither serves nor is lost")
forbid(is_lost and is_replaced, "the file was written again, and one more rotten bit still lost the shard")
finish_timed(is_lost, f"after one more rotten bit, status says 'No copy has it': {is_lost}")
