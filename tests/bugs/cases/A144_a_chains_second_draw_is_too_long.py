"""A chain's second SPOP is checked on what the check's first one left, so its step can draw too long a reply.

Promise: a chain "is refused whole if any command would fail on the data, lack memory or pass a limit" (the contract, Chains; P73).

Trigger: a set has two members of 600 kB and a short one. A chain pays, draws one member, and then draws two.

With --control the long members have 400 kB, so any two fit in a step's reply.
"""

from rig.case import CONTROL, finish
from rig.client import DURABLE, Client, is_refused
from rig.cluster import start_up

start_up()
client, size, in_part = Client(DURABLE), 400_000 if CONTROL else 600_000, []
client("SET", "gold", 1000)
for _ in range(100):
    client.many([("DEL", "deck"), ("SADD", "deck", "a" * size, "b" * size, "c")])
    reply = client.chain(("DEBIT", "gold", 1), ("INCR", "house"), ("SPOP", "deck"), ("SPOP", "deck", 2))
    if isinstance(reply, list) and is_refused(reply[-1]):
        in_part.append(reply[-1])
finish(in_part, f"{len(in_part)} of 100 chains paid and then failed: {in_part[:1]}")
