"""A write to a key that a chain's `SORT ... BY` reads does not wait, so the chain stands in part, with no fault.

Promise: "a write that could make one of its steps or pay-backs fail waits for it", and a chain "stands in part only if an
operator gives up one of its shards" (the contract, Chains; P73).

Trigger: chains take a fee and sort offers by price. Another client changes one price between 5 and "sold".

With --control it changes it between 5 and 7.
"""

from rig.case import CONTROL, finish, in_background, need
from rig.client import fast, is_refused
from rig.cluster import start_fleet

client, is_over = start_fleet(3, 3, copies=2).client(0), False
need(client("SET", "gold", 1000) == "OK", "the cluster took no write")
client.many([("RPUSH", "{m}ids", 1, 2), ("MSET", "{m}price1", 5, "{m}price2", 6)])


def reprice() -> None:
    seller = fast(1)
    while not is_over:
        for price in (7 if CONTROL else "sold", 5):
            seller("SET", "{m}price1", price)


in_background(reprice)
sort = ("SORT", "{m}ids", "BY", "{m}price*", "STORE", "{m}listing")
replies = [client.chain(("DEBIT", "gold", 1), *(("INCR", f"fees{it}") for it in range(6)), sort) for _ in range(200)]
is_over = True
in_part = [reply for reply in replies if isinstance(reply, list) and is_refused(reply[-1])]
finish(in_part, f"{1000 - int(client('GET', 'gold'))} fees were taken, and {len(in_part)} chains stand in part: {in_part[:1]}")
