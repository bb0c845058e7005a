"""With StackExchange.Redis, every transaction that holds a script, or a DEBIT, fails with EXECABORT.

Promise: any Redis client works with default settings on the fast and durable ports.
Trigger: CreateTransaction(), ScriptEvaluateAsync(...) or ExecuteAsync("DEBIT", ...), Execute(). There is no fault.
  After a script, or a command that it does not know, the library itself queues a SELECT of the database that it is in.

This sends the library's commands. With --control the SELECT is left out.
"""

from rig.case import CONTROL, finish
from rig.client import DURABLE, Client, Err, answered
from rig.cluster import start_up

start_up()
seen = {}
for database in (0, 1):
    client = Client(DURABLE)
    client("SELECT", database)
    select = [] if CONTROL else [["SELECT", database]]
    script = ["EVAL", "return redis.call('DECRBY', KEYS[1], 30)", 1, "{trade}ann"]
    seen[database] = answered(client.many([["MULTI"], script, *select, ["INCRBY", "{trade}bob", 30], ["EXEC"]])[-1])
finish(any(isinstance(reply, Err) for reply in seen.values()), f"by database, EXEC gave {seen}")
