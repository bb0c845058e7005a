"""Promise: a chain is whole or absent (P73), and with no fault every command is answered.

Trigger: no fault. Trades share three purses and a list, which other clients and other chains keep giving the wrong type, or need to themselves.

With --control nothing gets the wrong type.
"""

import random
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

from rig.case import CONTROL, finish_timed, forbid, in_background, need, say
from rig.client import DURABLE, FAST, Client, Err
from rig.cluster import Cluster, start
from rig.slots import tags

start(Cluster("a", "--shards", 4, "--workers", 3, "--lease-ms", 30000, "--op-timeout-ms", 25000))
*players, post = tags(4)
purses, mail, huge = [tag + "gold" for tag in players], post + "mail", [tag + "huge" for tag in players]
Client(DURABLE).many(
    [("SET", purse, 100) for purse in purses] + [("SET", key, 2**62) for key in huge]
)  # A step needs such a counter to itself.
outcomes: list[str] = []
end = time.time() + 6


def trade(client: Client) -> str:
    first, second, payee = random.sample(purses, 3)
    extras = [("INCR", key) for key in random.sample(huge, random.choice([0, 0, 2]))]
    reply = client.chain(("DEBIT", first, 1), ("DEBIT", second, 2), ("INCRBY", payee, 3), *extras, ("RPUSH", mail, "paid"))
    if isinstance(reply, list):
        return "in part" if any(isinstance(it, Err) for it in reply) else "whole"
    return str(reply).split()[0]


def spoil(client: Client) -> str:
    write = ("RPUSH", mail, "junk") if CONTROL else ("SET", mail, "junk")
    reply = client(*write) if random.random() < 0.8 else client.chain(("INCR", players[0] + "n"), write)
    time.sleep(0.003)
    client("DEL", mail)
    time.sleep(0.02)
    return str(reply).split()[0] if isinstance(reply, Err) else "spoilt"


def repeat(act: Callable[[Client], str]) -> None:
    client = Client(FAST)
    while time.time() < end or (time.time() < end + 60 and not {"whole", "spoilt"} <= set(outcomes)):
        outcomes.append(act(client))


for thread in [in_background(partial(repeat, act)) for act in [trade] * 48 + [spoil]]:
    thread.join()
counts, gold = Counter(outcomes), sum(int(Client(DURABLE)("GET", purse)) for purse in purses)
say(counts)
timeouts = {"TRYAGAIN", "INDOUBT", "CLUSTERDOWN"}
forbid(
    gold != 300 or counts.keys() - timeouts - {"whole", "spoilt", "INSUFFICIENT", "WRONGTYPE"}, f"{gold} gold of 300, after {dict(counts)}"
)
need(counts["whole"] and counts["spoilt"], "too little ran")
finish_timed(counts.keys() & timeouts, f"{gold} gold of 300, after {dict(counts)}")
