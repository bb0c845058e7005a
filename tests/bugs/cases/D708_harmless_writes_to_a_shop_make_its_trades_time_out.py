# Expected to fail: open bug D708.
"""A few harmless writes to a busy hash make many of the trades that use it time out, with no fault.

Promise: "Any number of chains and other writes can share a key, unless it is a counter past 2^62 or a stream at its last ids"
(clients, Chains; P269). Only a fault gives INDOUBT on the durable port (P38).

Trigger: 2,000 orders a second each take a sword from one shop's hash. Thirty clients add to another field of that hash with
HINCRBYFLOAT, each 50 ms after its last reply.

With --control they use HINCRBY.
"""

import time

from rig.case import CONTROL, finish_timed, in_background
from rig.client import DURABLE, Client, chain_of, is_unanswered
from rig.cluster import Cluster, start

RATE, ORDERS, RATERS, PLAYERS = 2000, 20_000, 30, 100
start(Cluster("cluster", "--shards", 8, "--workers", 2))
buyer, ratings = Client(DURABLE), []
buyer.many([("HSET", "shop", "sword", ORDERS), *(("SET", f"gold:{player}", ORDERS) for player in range(PLAYERS))])


def rate() -> None:
    client = Client(DURABLE)
    while True:
        ratings.append(client("HINCRBY" if CONTROL else "HINCRBYFLOAT", "shop", "rating", 1))
        time.sleep(0.05)


def buy() -> None:
    for order in range(ORDERS):
        player = order % PLAYERS
        steps = chain_of(("HDEBIT", "shop", "sword", 1), ("DEBIT", f"gold:{player}", 1), ("HINCRBY", f"bag:{player}", "sword", 1))[1:]
        buyer.send(("CHAIN", "ONCE", f"order:{order}", 600, *steps))
        time.sleep(max(0, began + order / RATE - time.time()))


began = time.time()
for work in [buy, *[rate] * RATERS]:
    in_background(work)
late = sum(is_unanswered(buyer.read()) for _ in range(ORDERS))
finish_timed(late, f"{late} of {ORDERS} orders timed out, beside {len(ratings) / (time.time() - began):.0f} other writes a second")
