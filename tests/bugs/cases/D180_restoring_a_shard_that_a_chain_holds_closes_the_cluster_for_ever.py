"""`restore --shards` closes the whole cluster for ever, if a chain that needs a key to itself is under way on one of those shards.

Promise: the restore "closes the whole cluster until it has committed", and the other shards keep all that they have (docs/recovery.md).

Trigger: no fault. Players' chains end on counters of shard 2 that are near the end of their range, and an operator restores shard 2.
The restore's own timeout takes a minute.

With --control the counters are small.
"""

import time
from functools import partial

from rig.case import CONTROL, TMP, finish_timed, in_background, need, say
from rig.client import call, durable, is_refused
from rig.cluster import start_fleet
from rig.slots import tags

fleet = start_fleet(3, 4, copies=2)
buyers, seller, market, ledger = tags(4)
stocks = [f"{market}stock{number}" for number in range(50)]
durable(0).many([("SET", buyers + "gold", 10**9), *(("SET", stock, 1 if CONTROL else 2**62) for stock in stocks)])
need(fleet.run("backup", f"{TMP}/monday")[0] == 0, "the backup failed")


def buy(stock: str) -> None:
    client = durable(0)
    while True:
        client.chain(("DEBIT", buyers + "gold", 1), ("INCRBY", seller + "gold", 1), ("INCR", ledger + "sales"), ("INCR", stock))


for stock in stocks:
    in_background(partial(buy, stock))
for _ in range(8):
    time.sleep(0.5)
    code, output = fleet.run("restore", f"{TMP}/monday", "--shards", 2, "--yes")
    say("restore says:", output.splitlines()[-1])
    if code != 0:
        break
say("backup says:", fleet.run("backup", f"{TMP}/rest", "--without", 2, timeout=10)[1])
reply = call(0, "GET", buyers + "gold")
finish_timed(code != 0 and is_refused(reply), f"the restore exits with {code}, and a read on another shard gets {reply}")
