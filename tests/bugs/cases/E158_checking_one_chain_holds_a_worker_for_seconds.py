"""Promise: a request's work is "about half a second, in which its worker's other clients wait" (docs/clients.md, Limits), and nothing that
a client sends costs a rollback or harms another client (P48).

Trigger: no fault. One chain within the stated limits: 16 commands and under 16 MiB, each a `ZINTERSTORE` of a million absent keys. Its
worker answers nobody for several seconds. The control sends the same commands as a transaction, which is refused after half a second.
"""

import time

from rig.case import CONTROL, finish_timed, in_background, say
from rig.client import DURABLE, FAST, Client, Err
from rig.cluster import Cluster, start
from rig.slots import shard_of

KEYS = 1_040_000
cluster = start(Cluster("a", "--shards", 1, "--workers", 1))
waits, errors, is_over = [], [], False


def stand_by():
    bystander = Client(FAST)
    while not is_over:
        began, reply = time.time(), bystander("INCR", "moves")
        waits.append(time.time() - began)
        errors.extend([reply.split()[0]] if isinstance(reply, Err) else [])
        time.sleep(0.01)


client, beside = Client(DURABLE, timeout=60), next(f"k{n}" for n in range(10**6) if shard_of(f"k{n}", 16384) == 0)
command = Client.encode(("ZINTERSTORE", beside, KEYS + 1, *[b""] * KEYS, beside))
client(*(("MULTI",) if CONTROL else ("MULTI", "CHAIN")))
for _ in range(16):
    client.socket.sendall(command)
    client.read()
thread = in_background(stand_by)
time.sleep(0.5)
say("EXEC gave", str(client("EXEC"))[:60])
time.sleep(10)
is_over = True
thread.join(30)
worldline = cluster.status()["worldline"]
finish_timed(
    max(waits) > 2 or worldline > 1,
    f"a bystander's INCR waited up to {max(waits):.1f} s, and its errors were {errors}; world-line {worldline}",
)
