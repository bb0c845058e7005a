"""Promise: a chain is whole or absent, "also at the memory limit" (P73). docs/clients.md excuses a step that copies or pads.

Trigger: no fault, and one client. A worker of 32 MiB has about 1 MB left. Each chain takes 30 gold, and then copies a template of 5 MB,
or pads a string with SETRANGE. In the control the worker is not filled.
"""

import time

from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, Client, Err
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
        buyer.send(("MULTI", "CHAIN"), ("DEBIT", home + "gold", 30), step(f"{there}item{n}"), ("EXEC",))
    replies = [[buyer.read() for _ in range(4)][-1] for buyer in buyers]
    time.sleep(1)
    paid, items = sum(client("GET", home + "gold") == b"70" for home in homes), client("EXISTS", *[f"{there}item{n}" for n in range(5)])
    say(f"{name}: {paid} buyers paid, and {items} have the item.", {str(it)[:50] for it in replies})
    if paid != items:
        broken.append(f"{paid} paid for {items} by {name}")


client("SET", there + "template", "x" * 5_000_000)
fill(5)
buy("COPY", lambda key: ("COPY", there + "template", key))
client("FLUSHALL")
time.sleep(1)
fill(22)
buy("SETRANGE", lambda key: ("SETRANGE", key, 3 << 20, "x"))
finish(bool(broken), "; ".join(broken) or "every chain was whole or absent")
