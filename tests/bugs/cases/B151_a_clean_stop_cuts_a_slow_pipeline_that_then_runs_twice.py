"""Promise: P167 and P168. A node that stops "answers every command that it has started", and refuses the rest after 5 s. "So a stock
client has nothing to repeat."

Trigger: default redis-py sends an INCR and 12,000 short scripts, about 25 s of work, in one pipeline. Its gateway's node is restarted
cleanly. Nothing is refused, the gateway exits after 10 s, and redis-py sends everything again.

In the control the work takes 2 s. With --link it is 15 values of 1 MB instead, over a link of 8 Mbit/s.
"""

import sys
import time

import redis
from rig.case import CONTROL, finish, in_background, need, until
from rig.client import FAST, address, settled
from rig.cluster import start_fleet
from rig.network import link_speed
from rig.slots import tag_for

SHARDS, SCRIPTS, SECONDS = 6, 12_000, 2 if CONTROL else 25
fleet = start_fleet(3, SHARDS, {"lease_ms": 3000})
tag, client = tag_for(fleet.shards_on(1)[0], SHARDS), redis.Redis(address(2), FAST)
pipeline = client.pipeline(transaction=False)


def add_scripts(count, turns):
    for _ in range(count):
        pipeline.eval(f"for i = 1, {turns} do end", 1, tag)


def turns_in_a_second():
    add_scripts(300, 100_000)
    began = time.monotonic()
    pipeline.execute()
    return 300 * 100_000 / (time.monotonic() - began)


speed = max(turns_in_a_second() for _ in range(3))
pipeline.incr(tag + "runs")
if "--link" in sys.argv:
    link_speed([1, 2], 8)
    for number in range(1 if CONTROL else 15):
        pipeline.set(f"{tag}{number}", b"x" * 1_000_000)
else:
    add_scripts(SCRIPTS, int(speed * SECONDS / SCRIPTS))
sender = in_background(lambda: pipeline.execute(raise_on_error=False))
need(until(lambda: settled(0, "GET", tag + "runs") == b"1", 20), "the pipeline did not begin")
time.sleep(4 if "--late" in sys.argv else 0)
fleet.stop(2)
fleet.start(2)
until(lambda: not sender.is_alive() or settled(0, "GET", tag + "runs") == b"2", 60)
runs = settled(0, "GET", tag + "runs")
need(isinstance(runs, bytes), f"the counter cannot be read: {runs}")
finish(int(runs) > 1, f"one INCR ran {int(runs)} times")
