"""Promise: "Each thread of a gateway remembers the last 500 scripts that it was sent, up to 4 MiB, so `EVALSHA` finds them on the same
connection" (docs/commands.md, Lua). ioredis's `defineCommand`, and so BullMQ, send `EVAL` once and `EVALSHA` ever after, also in
`MULTI`.

Trigger: no fault. A connection has run two scripts of 10 KB with `EVAL`, and `SCRIPT EXISTS` gives 1 for both. One transaction, on
another worker's slot, then calls the debiting one 500 times and the crediting one 500 times. Every debit runs and is committed. Every
credit gets `NOSCRIPT`. The control makes 100 calls of each.
"""

import hashlib

from rig.case import CONTROL, finish, no_scene
from rig.client import DURABLE, Client, Err, answered
from rig.cluster import Cluster, start
from rig.slots import tags

CALLS = 100 if CONTROL else 500
start(Cluster("a", "--shards", 2, "--workers", 2))
here, there = tags(2)
debit, credit = ("--" + "x" * 10000 + f"\nreturn redis.call('{name}', KEYS[1])" for name in ("DECR", "INCR"))


def sha(source):
    return hashlib.sha1(source.encode()).hexdigest()


client = Client(DURABLE)
for source in (debit, credit):
    client("EVAL", source, 1, here + "warm")
if client("SCRIPT", "EXISTS", sha(debit), sha(credit)) != [1, 1]:
    no_scene("the gateway does not claim to have the scripts")
client("MSET", there + "ann", 1000, there + "bob", 0)
calls = [("EVALSHA", sha(debit), 1, there + "ann")] * CALLS + [("EVALSHA", sha(credit), 1, there + "bob")] * CALLS
*queued, replies = client.many([("MULTI",), *calls, ("EXEC",)])
ann, bob = map(int, client("MGET", there + "ann", there + "bob"))
if not isinstance(replies, list):
    if (ann, bob) != (1000, 0):
        answered(replies)
    finish(
        CONTROL or "NOSCRIPT" in str([queued, replies]) or (ann, bob) != (1000, 0),
        f"the transaction was refused with {replies}; ann has {ann} and bob has {bob}",
    )
unknown = sum(isinstance(reply, Err) and reply.startswith("NOSCRIPT") for reply in replies)
finish(
    unknown > 0 or (ann, bob) != (1000 - CALLS, CALLS),
    f"{unknown} of {len(calls)} calls got NOSCRIPT; of 1000 gold, ann has {ann} and bob has {bob}",
)
