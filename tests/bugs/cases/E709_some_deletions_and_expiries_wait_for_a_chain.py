# Expected to fail: open bug E709.
"""Several commands that only delete or set a deadline wait for a chain that holds their key, and time out on a sound shard.

Promise: "Expiry, deletions and flushes fail no step, so they do not wait" (the contract, Chains; P269).

Trigger: with one copy, a machine dies under a chain that has steps left on a sound shard. Others send HGETDEL, HEXPIRE,
DELIFEQ, GETEX, LMPOP, ZMPOP and ZREMRANGEBYLEX to those steps' keys.

With --control they send HDEL, EXPIRE, GETDEL, LPOP, ZPOPMIN and ZREMRANGEBYSCORE, which do the like.
"""

import time

from rig.case import CONTROL, finish, in_background, need, until
from rig.client import call, fast, is_unanswered
from rig.cluster import start_fleet
from rig.slots import tags

fleet = start_fleet(3, 3, {"lease_ms": 3000}, copies=1)
home, market, far = (tags(3)[fleet.shards_on(node)[0]] for node in range(3))
bag, gold, jobs, board = (market + name for name in ("bag", "gold", "jobs", "board"))
call(0, "SET", home + "games", 0)
steps = [("HINCRBY", bag, "sword", 1), ("INCR", gold), ("RPUSH", jobs, "job"), ("ZINCRBY", board, 1, "ann")]
fleet.client(0).many(steps)
watcher, busy = fleet.client(0), fast(2)
in_background(lambda: until(lambda: busy("EVAL", "for i = 1, 3000000 do end", 1, far) and False, 60, 0))  # Slows the steps.
in_background(lambda: fleet.client(0).chain(*[("INCR", tag + "games") for tag in (home, far) * 29], *steps))
until(lambda: int(watcher("GET", home + "games")), 60, 0)
fleet.lose(2)
time.sleep(5)
need(0 < int(call(0, "GET", home + "games")) < 29, "the chain was not caught part way")
if CONTROL:
    commands = [("HDEL", bag, "sword"), ("EXPIRE", bag, 60), ("GETDEL", gold), ("LPOP", jobs), ("ZPOPMIN", board), ("ZREMRANGEBYSCORE", board, 0, 9)]
else:
    commands = [("HGETDEL", bag, "FIELDS", 1, "sword"), ("HEXPIRE", bag, 60, "FIELDS", 1, "sword"), ("DELIFEQ", gold, 1), ("GETEX", gold, "EX", 60)]
    commands += [("LMPOP", 1, jobs, "LEFT"), ("ZMPOP", 1, board, "MIN"), ("ZREMRANGEBYLEX", board, "-", "+")]
clients = [fast(0) for _ in commands]
for client, command in zip(clients, commands):
    client.send(command)
stuck = [command[0] for client, command in zip(clients, commands) if is_unanswered(client.read())]
finish(stuck, f"{len(stuck)} of {len(commands)} timed out behind the chain: {stuck}")
