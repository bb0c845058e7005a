"""Promise: a chain is whole or absent, "also at the memory limit" (P73).

Trigger: no fault. A worker of 32 MiB has about 4 MB left. Five chains at once each take 30 gold, and then store 3 MB there.
In the control the worker is not filled.
"""

import time

from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, Client, Err, chain_of
from rig.cluster import Cluster, start
from rig.slots import tags

start(Cluster("a", "--shards", 6, "--workers", 6, "--max-memory", "192MiB", "--lease-ms", 3000, "--op-timeout-ms", 20000))
(*homes, there), client, broken = tags(6), Client(DURABLE), []


def fill(spare):
    full = need(
        next((n for n in range(1000) if isinstance(client("SET", f"{there}fill{n}", "x" * 200000), Err)), None), "the worker did not fill"
    )
    client("DEL", *[f"{there}fill{n}" for n in range(0 if CONTROL else full - spare, full)])
    time.sleep(1.5)


def buy(name, step):
    buyers = [Client(DURABLE) for _ in homes]
    for home in homes:
        client("SET", home + "gold", 100)
    for n, (buyer, home) in enumerate(zip(buyers, homes)):
        buyer.send(chain_of(("DEBIT", home + "gold", 30), step(f"{there}item{n}")))
    replies = [buyer.read() for buyer in buyers]
    time.sleep(1)
    paid, items = sum(client("GET", home + "gold") == b"70" for home in homes), client("EXISTS", *[f"{there}item{n}" for n in range(5)])
    say(f"{name}: {paid} buyers paid, and {items} have the item.", {str(it)[:50] for it in replies})
    if paid != items:
        broken.append(f"{paid} paid for {items} by {name}")


fill(22)
buy("SET", lambda key: ("SET", key, "x" * (3 << 20)))
finish(bool(broken), "; ".join(broken) or "every chain was whole or absent")
