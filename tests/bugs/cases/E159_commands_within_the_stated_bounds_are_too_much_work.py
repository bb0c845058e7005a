"""LREM of two elements and SPOP of 400,000 are refused as too much work.

 docs/commands.md, Too much work: one command can "Add, remove or copy elements" up to about 1,000,000.
LREM "Logs every element between the change and the nearer end of the list".

Trigger: plain use of large values. The two elements are the first and the last of a list of 2,000,000.

With --control each is a tenth of the size.
"""

from rig.case import CONTROL, finish
from rig.client import FAST, Client, Err
from rig.cluster import Cluster

SIZE, STEP = 200_000 if CONTROL else 2_000_000, 20_000
cluster = Cluster("cluster", "--shards", 1, "--workers", 1, "--op-timeout-ms", 20000)
assert cluster.start()
client = Client(FAST)
for start in range(0, SIZE, STEP):
    assert client.many([(add, key, *range(start, start + STEP)) for add, key in (("RPUSH", "list"), ("SADD", "set"))]) == [
        start + STEP,
        STEP,
    ]
assert client("RPUSH", "list", 0) == SIZE + 1
commands = [("LREM", "list", 0, 0), ("SPOP", "set", SIZE // 5)]
errors = [(command, reply) for command in commands if isinstance(reply := client(*command), Err)]
assert all("too much work" in reply for _, reply in errors), errors
finish(bool(errors), "too much work: " + ("; ".join(" ".join(map(str, command)) for command, _ in errors) or "none"))
