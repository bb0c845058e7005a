"""Promise: "At the memory limit writes get `OOM`, a worker ends at most 2 MiB past it" (P45).

Trigger: no fault. A stream's backlog fills a worker. Two groups then read it, and their consumers do not acknowledge, as when what they
write to is down. Every `XREADGROUP` is let in, and the worker ends at about eight times its limit. Each further group adds as much again
as the first.
The control reads with `NOACK`.
"""

from rig.case import CONTROL, finish, need, say
from rig.client import FAST, Client, Err
from rig.cluster import Cluster, counted_mib, start

LIMIT = 8
cluster = start(Cluster("a", "--shards", 4, "--workers", 1, "--max-memory", f"{LIMIT}MiB"))
client, groups = Client(FAST), ("billing", "ranking")
for group in groups:
    client("XGROUP", "CREATE", "events", group, 0, "MKSTREAM")
need(any(isinstance(client.many([("XADD", "events", "*", "e", n) for n in range(1000)])[-1], Err) for _ in range(2000)), "it did not fill")
say(f"{client('XLEN', 'events')} entries take {counted_mib(cluster):.1f} MiB")
for group in groups:
    read = ("XREADGROUP", "GROUP", group, "worker-1", "COUNT", 1000, *["NOACK"] * CONTROL, "STREAMS", "events", ">")
    all(isinstance(client(*read), list) for _ in range(2001))
used = counted_mib(cluster)
finish(used > LIMIT + 2, f"the worker counts {used:.1f} MiB under a limit of {LIMIT}")
