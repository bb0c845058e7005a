"""Whether a chain's conditional EXPIRE deletes a set can depend on a draw. A later draw then gets members that the check never saw.

Promise: a chain "is refused whole if any command would fail on the data, lack memory or pass a limit" (the contract, Chains; P73).

Trigger: no fault, and no other client. An SPOP and an SREM may or may not empty a set, and so end its deadline. The chain
then adds two members of 600 kB, deletes the set if it has no deadline, and draws what is left.

With --control the members have 200 kB.
"""

from rig.case import CONTROL, finish
from rig.client import DURABLE, Client, is_refused
from rig.cluster import start_up

start_up()
ann, members, in_part = Client(DURABLE), [letter * (200_000 if CONTROL else 600_000) for letter in "pq"], []
ann("SET", "gold", 1000)
for deck in (f"deck:{number}" for number in range(80)):
    ann.many([("SADD", deck, "x", "y"), ("EXPIRE", deck, 1000)])
    steps = [("SPOP", deck), ("SREM", deck, "x"), ("SADD", deck, *members), ("EXPIRE", deck, -1, "NX"), ("SPOP", deck, 3)]
    reply = ann.chain(("DEBIT", "gold", 1), ("INCR", "bank"), *steps)
    if isinstance(reply, list) and is_refused(reply[-1]):
        in_part.append(reply[-1])
finish(in_part, f"{len(in_part)} of 80 chains paid and then failed: {in_part[:1]}")
