# Expected to fail: open bug B632.
"""While a CHAIN ONCE is open, its key reads as absent and can be claimed. The chain then runs, and writes over the confirmed claim.

Promise: "a key that holds something else" gets "CONFLICT and change[s] nothing", "The key is an ordinary string", and promise 7.
An order and a `SET key cancelled NX` cannot both be the first at one key.

Trigger: with one copy, the credit's node is stopped, so an order gets INDOUBT. The client finds no key and no debit, and cancels the order
with SET NX, which is confirmed. The node starts again. With `--race` there is no fault, and the two are sent a millisecond or so apart.

--control cancels before it orders.
"""

import sys
import time

from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, PromptClient, answered, durable, settled
from rig.cluster import settle, start_fleet
from rig.slots import tags

fleet = start_fleet(3, 6, copies=1)
settle(fleet)
home, ann, bob = (tags(6)[fleet.shards_on(node)[0]] + name for node, name in enumerate(["order:", "ann", "bob"]))
client = durable(0)
need(client("SET", ann, 100) == "OK", "a write failed")


def order(key: str) -> list[object]:
    return ["CHAIN", "ONCE", key, 3600, 3, "DEBIT", ann, 1, 3, "INCRBY", bob, 1]


if "--race" in sys.argv and not CONTROL:
    buyer, canceller, both = PromptClient(0, DURABLE), PromptClient(0, DURABLE), 0
    for number in range(100):
        buyer.send(order(f"{home}{number}"))
        time.sleep(number % 5 / 2000)
        canceller.begin("SET", f"{home}{number}", "cancelled", "NX")
        ran, cancelled = answered([buyer.read(), canceller.read()])
        both += isinstance(ran, list) and cancelled == "OK"
    finish(both, f"of 100 orders, {both} both ran and were cancelled")

fleet.stop(2)
need(settled(0, "SET", ann, 100) == "OK", "the other nodes do not serve")
if CONTROL:
    cancelled = client("SET", home, "cancelled", "NX")
say("the order gets", client(*order(home)))
say("its key and the buyer's gold are", client("GET", home), client("GET", ann))
if not CONTROL:
    cancelled = client("SET", home, "cancelled", "NX")
settle(fleet.start(2))
time.sleep(3)
key, gold = answered([settled(0, "GET", it) for it in (home, ann)])
finish(cancelled == "OK" and (key, gold) != (b"cancelled", b"100"), f"the cancellation got {cancelled}. Now the key is {key}, and the gold {gold}")
