"""Four APPENDs of one byte take a worker from just under max_memory to 31 MiB past it, by its own count.

Promise: P45. docs/commands.md: "A command marked grows is refused with OOM at the memory limit, and also if it would end more than
2 MiB past that limit."

Trigger: a large string grows by a few bytes across one of its block's sizes, near the limit. No fault is needed.

With --control the strings have room left in their blocks.
"""

from rig.case import CONTROL, finish
from rig.client import FAST, Client, Err
from rig.cluster import Cluster

MIB, LIMIT, KEYS = 1 << 20, 129, "abcd"
cluster = Cluster("cluster", "--shards", 1, "--workers", 1, "--max-memory", f"{LIMIT}MiB", "--op-timeout-ms", 20000)
assert cluster.start()
client, value = Client(FAST), b"x" * (32 * MIB - (1000 if CONTROL else 9))
assert client("SELECT", 1) == "OK"
for key in KEYS:
    assert client("SET", key, value) == "OK"


def counted():
    return sum(client("MEMORY", "USAGE", key) for key in KEYS) / MIB


before, replies = counted(), client.many([("APPEND", key, "y") for key in KEYS])
taken = sum(not isinstance(reply, Err) for reply in replies)
finish(
    counted() > LIMIT + 3,
    f"under a limit of {LIMIT} MiB, {taken} appends of one byte took the data from {before:.0f} to {counted():.0f} MiB",
)
