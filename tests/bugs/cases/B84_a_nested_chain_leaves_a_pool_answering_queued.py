"""After a nested MULTI CHAIN, EXEC says "Transaction discarded" but leaves it open. Every later GET then returns "QUEUED", and no write
runs.

Promise: P36, a command that got a result on the durable port is committed. P49: EXEC ends a transaction. docs/clients.md, Behind a
refused command: a refused MULTI matters "unless nested".

Trigger: one mistake that is easy to make: a chain in redis-py's default `pipeline()`, which puts its own MULTI first. That call fails,
as it should. But its connection goes back to the pool, and serves other callers, who get no error. No fault, and any port.

--control makes another mistake in the same pipeline.
"""

import redis
from rig.case import CONTROL, finish, say
from rig.client import DURABLE, Client, address
from rig.cluster import start_fleet

start_fleet(1, 4)
client = redis.Redis(address(0), DURABLE)
client.set("gold:{ann}", 100)
trade = client.pipeline()
trade.execute_command("NOSUCH" if CONTROL else "MULTI", "CHAIN").execute_command("DEBIT", "gold:{ann}", 30).incrby("gold:{bob}", 30)
try:
    trade.execute()
except redis.RedisError as error:
    say("the trade was refused:", error)
else:
    finish(False, "the nested chain ran")

try:
    seen = [client.get("gold:{ann}"), client.hset("inv:{ann}", "sword", 1), client.incrby("gold:{ann}", 5)]
except redis.RedisError as error:
    finish(False, f"later commands were refused: {error}")
stored = Client(DURABLE, address(0)).many([("HGET", "inv:{ann}", "sword"), ("GET", "gold:{ann}")])
finish(seen != [b"100", 1, 105], f"afterwards GET, HSET and INCRBY returned {seen} with no error, and the cluster holds {stored}")
