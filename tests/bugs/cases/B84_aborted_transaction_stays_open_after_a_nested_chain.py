"""Promise: `EXEC` and `DISCARD` end a transaction, as in Redis (P49). A refused `MULTI` holds back later commands "unless nested", and only
until "`EXEC`, `DISCARD` or `MULTI`" (docs/clients.md, Behind a refused command).

Trigger: no fault. `MULTI CHAIN` is sent inside `MULTI`, as it is from redis-py's default `pipeline()`. `EXEC` then says "Transaction
discarded", but the transaction stays open. The connection's next user gets `QUEUED` as the value of every `GET`, and its writes never
run. After `DISCARD` instead, every data command gets an error. The control nests a plain `MULTI`.
"""

from rig.case import CONTROL, finish, say
from rig.client import DURABLE, Client, answered
from rig.cluster import Cluster, start

start(Cluster("a", "--shards", 4, "--workers", 1))
nested, wrong = ("MULTI",) if CONTROL else ("MULTI", "CHAIN"), []
for ending in ("EXEC", "DISCARD"):
    client = Client(DURABLE)
    client("SET", "gold", 100)
    ended = client.many([("MULTI",), nested, ("INCR", "other"), (ending,)])[-1]
    later = answered(client.many([("INCRBY", "gold", 5), ("GET", "gold")]))
    say(f"{ending} gave {ended!r}")
    if later != [105, b"105"]:
        wrong.append(f"after {ending}, INCRBY and GET gave {[str(reply)[:24] for reply in later]}")
finish(bool(wrong), "; ".join(wrong) or "the connection served commands again")
