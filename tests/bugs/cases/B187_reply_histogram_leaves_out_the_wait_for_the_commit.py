"""`reply_seconds` leaves out the time for which a gateway keeps a reply until it is committed.

Promise: it has "waits and timeouts included" (monitoring.md).
Trigger: commits take 100 ms, and clients use the durable port, or the session port with no SESSION BEGIN.
"""

import time

from rig.case import finish, need, until
from rig.client import DURABLE, PORT, Client, monitor
from rig.cluster import start_up

WRITES = 20
start_up("--checkpoint-ms", 100, "--min-checkpoint-ms", 100)


def metric(name: str) -> float:
    lines = [it for it in monitor(0, "/metrics")[1].splitlines() if it.startswith(f"tidemark_reply_seconds_{name} ")]
    need(lines, "the leader gave no histogram")
    return float(lines[0].split()[1])


shares = {}
for port in (DURABLE, PORT):
    client, count, seconds, began = Client(port, begins=False), metric("count"), metric("sum"), time.time()
    need(all(isinstance(client("INCR", "gold"), int) for _ in range(WRITES)), "a write failed")
    waited = time.time() - began
    need(waited < WRITES * 0.3, "the machine was too slow for the commits to be most of the wait")
    need(until(lambda count=count: metric("count") >= count + WRITES, 30), "the writes were not timed")
    shares[port] = round((metric("sum") - seconds) / waited, 2)
finish(not all(0.2 < it < 1.1 for it in shares.values()), f"by port, the histogram has this share of what the client waited: {shares}")
