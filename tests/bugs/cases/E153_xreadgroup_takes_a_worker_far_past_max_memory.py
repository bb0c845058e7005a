"""XREADGROUP goes on adding data after a worker has reached max_memory, to many times the limit.

Promise: P45. docs/promises.md: "At the memory limit writes get OOM, a worker ends at most 2 MiB past it".

Trigger: a stream's backlog has filled the worker, and its groups' consumers read it without XACK, as they do while their
own downstream is failing. No fault is needed.

With --control the consumers acknowledge each batch.
"""

import time

from rig.case import CONTROL, finish, say
from rig.client import FAST, Client, Err
from rig.cluster import Cluster

MIB, LIMIT = 1 << 20, 16
cluster = Cluster("cluster", "--shards", 1, "--workers", 1, "--max-memory", f"{LIMIT}MiB", "--op-timeout-ms", 20000)
assert cluster.start()
client = Client(FAST)
for _ in range(1000):
    errors = [it for it in client.many([("XADD", "trades", "*", "player", n, "gold", 5) for n in range(5000)]) if isinstance(it, Err)]
    if errors:
        break
assert errors[0].startswith("OOM"), errors[0]
entries, full = client("XLEN", "trades"), client("MEMORY", "USAGE", "trades")
say(f"XADD gets OOM at {entries} entries and {full / MIB:.1f} MiB")
client("XTRIM", "trades", "MAXLEN", entries - 20_000)
time.sleep(1)
groups = ["billing", "analytics", "anti-cheat"]
for group in groups:
    assert client("XGROUP", "CREATE", "trades", group, 0) == "OK"

most, refusal = 0, None
for group in groups:
    for _ in range(entries // 1000 + 1):
        reply = client("XREADGROUP", "GROUP", group, f"{group}-7d9f8c6b5-x2k4q", "COUNT", 1000, "STREAMS", "trades", ">")
        if isinstance(reply, Err):
            refusal = reply
        if not isinstance(reply, list):
            break
        most = max(most, client("MEMORY", "USAGE", "trades"))
        if CONTROL:
            client("XACK", "trades", group, *[entry[0] for entry in reply[0][1]])
assert refusal is None or refusal.startswith("OOM"), refusal
finish(
    most > (LIMIT + 3) * MIB,
    f"under a limit of {LIMIT} MiB the stream reached {most / MIB:.1f} MiB, and XREADGROUP " + ("got OOM" if refusal else "never got OOM"),
)
