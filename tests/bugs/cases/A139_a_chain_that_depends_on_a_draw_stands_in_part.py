"""A chain whose later command depends on what its SPOP draws stands in part, with no fault and no other client.

Promise: a chain "is refused whole if any command would fail on the data", and "stands in part only if an operator gives up one
of its shards" (the contract, Chains; P73).

Trigger: a chain takes a fee, draws one of two cards, removes the joker, and renames what is left of the deck.

With --control it removes the ace by name, in place of the draw.
"""

from rig.case import CONTROL, finish, need
from rig.client import is_refused
from rig.cluster import start_fleet

client = start_fleet(3, 3, copies=2).client(0)
need(client("SET", "gold", 1000) == "OK", "the cluster took no write")
replies = []
for number in range(100):
    deck, hand = f"{{{number}}}deck", f"{{{number}}}hand"
    client("SADD", deck, "ace", "joker")
    draw = ("SREM", deck, "ace") if CONTROL else ("SPOP", deck)
    replies.append(client.chain(("DEBIT", "gold", 1), draw, ("SREM", deck, "joker"), ("RENAME", deck, hand)))
ran = [reply for reply in replies if isinstance(reply, list)]
in_part = [reply for reply in ran if is_refused(reply[-1])]
finish(in_part, f"{1000 - int(client('GET', 'gold'))} fees were taken, and {len(in_part)} chains stand in part: {in_part[:1]}")
