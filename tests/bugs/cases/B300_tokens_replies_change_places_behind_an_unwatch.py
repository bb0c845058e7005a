"""At a worker's port, pipelined commands with tokens get each other's replies.

Promise: a connection's replies come in the order of its commands.

Trigger: a library whose watches are recorded sends WATCH, and then one pipeline of reads with tokens and UNWATCH. Some of the keys are
another worker's, so the reads end out of order. No fault.

--control sends PING in place of UNWATCH.
"""

from rig.case import CONTROL, finish
from rig.cluster import start_fleet
from rig.slots import at, slots, workers

start_fleet(3, 12)
client, keys = at(workers(slots())[0]), [f"key{n}" for n in range(32)]
client("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
client.many([("SET", key, key) for key in keys])
wrong = 0
for _ in range(10):
    reads = [("SESSION", "DO", client("SESSION", "NEW"), "GET", key) for key in keys]
    client("WATCH", "lock")
    replies = client.many([*reads, ("PING" if CONTROL else "UNWATCH",)])
    wrong += sum(reply[1] != key.encode() for key, reply in zip(keys, replies[:-1], strict=True))
finish(wrong > 0, f"{wrong} of 320 reads got another key's value")
