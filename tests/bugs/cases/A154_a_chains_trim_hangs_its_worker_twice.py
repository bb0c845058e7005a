"""A chain's trim, with no limit on work, gets its worker killed twice. It is then refused, and the chain stands in part.

Promise: "A chain stands in part only if an operator gives up or restores one of its shards" (the contract, Chains; P73). Also P48.

Trigger: no fault. A board has 100 members of 4 MB. A chain pays to keep its best 100. Once that has begun, a rival adds 100 short
members with better scores. The copies of sets only give the rival time.
It takes gigabytes to outlast the watchdog. This board is smaller, so the case requires that the rival has waited.

With --control they have worse scores, so they are the ones to go.
"""

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import DURABLE, FAST, Client, is_refused
from rig.cluster import Cluster, start
from rig.slots import tags

COUNT = 100
cluster = start(Cluster("cluster", "--shards", 4, "--workers", 4, "--op-timeout-ms", 90000))
home, *others, market = tags(4)
gold, board, ann, rival = home + "gold", market + "board", Client(DURABLE, timeout=90), Client(FAST, timeout=90)
ann("SET", gold, 1000)
for place in others:
    need(ann("SADD", place + "set", *range(500_000)) == 500_000, "a set was not filled")
for score in range(COUNT):
    need(ann("ZADD", board, score, f"{score}:" + "x" * 4_000_000) == 1, "the board was not filled")

copies = [("SUNIONSTORE", place + "copy", place + "set") for place in others]
ann.many([("MULTI", "CHAIN"), ("DEBIT", gold, 1), *copies, ("ZREMRANGEBYRANK", board, 0, -COUNT - 1)])
ann.send(("EXEC",))
if not until(lambda: rival("GET", gold) == b"999", 20, 0.005):
    no_scene("the chain did not begin")
rival.many([("ZADD", board, -1 if CONTROL else 1000, member) for member in range(COUNT)])
reply = ann.read()
finish(
    isinstance(reply, list) and (is_refused(reply[-1]) if CONTROL else reply[-1] != 0),
    f"Ann has {ann('GET', gold)} gold, and is told {reply}",
)
