# Expected to fail: open bug D711.
"""Followers "make a failover quick" (operations, Size the machines): one "that is given the shard reads only the end of the log" (design).

On three nodes, clients copy a leaderboard of 100,000 members again and again on four shards. An owner fills such a copy in order, but a
follower inserts each member, so it falls behind by up to 64 MiB for each shard. Node 2's workers are then killed, three times. Its shards
go to their followers and wait while those catch up, and a small write must still be confirmed within `op_timeout_ms`.

The control has no followers, so its shards are loaded from disk. Run both on four cores.
"""

import signal
import time

from rig.case import CONTROL, finish_timed, in_background
from rig.client import durable, fast, is_refused
from rig.cluster import Fleet, settle
from rig.loads import load_keys
from rig.processes import signal_all
from rig.slots import key_on, tag_for

SHARDS, HOT = 12, [5, 7, 9, 10]
FILL = "for i = ARGV[1] * 20000, ARGV[1] * 20000 + 19999 do redis.call('ZADD', KEYS[1], math.random(100), i) end"
fleet = Fleet("fleet", 3, {"follow_above": 2**40} if CONTROL else None, shards=SHARDS, workers=2)
fleet.nodes[0]["workers"] = 1
settle(fleet.start())
load_keys(fast(0), 13_000, 10_000)
time.sleep(3)
waits: list[float] = []
errors: list[str] = []


def copy_board(tag: str) -> None:
    client = fast(0)
    client.many([("EVAL", FILL, 1, tag + "board", part) for part in range(5)])
    while True:
        client("COPY", tag + "board", tag + "shown", "REPLACE")


def write(key: str) -> None:
    client, confirmed_at = durable(0), time.time()
    while True:
        if is_refused(reply := client("INCR", key)):
            errors.append(reply.split()[0])
        else:
            waits.append(time.time() - confirmed_at)
            confirmed_at = time.time()
        time.sleep(0.02)


for shard in HOT:
    in_background(lambda shard=shard: copy_board(tag_for(shard, SHARDS)))
    in_background(lambda shard=shard: write(key_on(shard, SHARDS)))
time.sleep(10)
longest = []
for _ in range(3):
    waits.clear()
    signal_all(fleet.pids(2, "worker"), signal.SIGKILL)
    time.sleep(12)
    longest.append(round(max(waits), 1))
finish_timed(errors, f"the longest wait for a write after each kill: {longest} s, with errors {errors}")
