"""Consumers that drain a queue with BLPOP fill its outgrown disk to the end. Nothing can then be popped, deleted or flushed.

Promise: a shard that has outgrown its disk goes on "serving only reads and deletions, until you delete keys" (docs/operations.md, Size
the machines), and there is no rollback without a fault (P21).

Trigger: another file leaves 7 MiB free beside a queue of 12 MB. Four consumers then take its jobs with BLPOP.
With --control they use LPOP, and the queue drains.
"""

import os
import time

from rig.case import CONTROL, finish_timed, in_background, need, no_scene, until
from rig.client import call, fast, is_refused
from rig.disks import fleet_on_disks, take_all_room

fleet, _ = fleet_on_disks(1, 64, shards=2)


def has_problem(words):
    return any(words in problem for problem in fleet.shard_problems())


for first in range(0, 120_000, 2000):
    need(call(0, "RPUSH", "jobs", *[f"{first + it:x>100}" for it in range(2000)]) == first + 2000, "the jobs were not confirmed")
time.sleep(2)
other_file = f"{fleet.dir}/0/other"
take_all_room(other_file)
os.truncate(other_file, os.path.getsize(other_file) - (7 << 20))
need(until(lambda: is_refused(call(0, "RPUSH", "jobs", "more")) and has_problem("and deletions"), 20), "the disk was not outgrown")
need(until(lambda: not has_problem("until a disk takes writes"), 20), "the disk was full from the start")
jobs, worldline, taken = call(0, "LLEN", "jobs"), fleet.status()["worldline"], []


def consume():
    client = fast(0)
    while reply := client("LPOP", "jobs") if CONTROL else client("BLPOP", "jobs", 1):
        if not is_refused(reply):
            taken.append(time.time())


began = time.time()
consumers = [in_background(consume) for _ in range(4)]
while any(it.is_alive() for it in consumers) and time.time() < (taken or [began])[-1] + 10:
    if time.time() > began + 100:
        no_scene(f"only {len(taken)} of {jobs} jobs were taken")
    time.sleep(1)
flushed, rollbacks = call(0, "FLUSHALL"), fleet.status()["worldline"] - worldline
finish_timed(
    is_refused(flushed) and has_problem("until a disk takes writes"),
    f"{len(taken)} of {jobs} jobs were taken; FLUSHALL gave {flushed[:8]}; {rollbacks} rollbacks; {fleet.shard_problems()[:1]}",
)
