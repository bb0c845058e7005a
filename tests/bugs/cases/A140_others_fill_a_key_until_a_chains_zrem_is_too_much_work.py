"""While a chain waits for a dead machine, others may add the members that its ZREM names that is too much work.

Promise: "a write that could make one of its steps or pay-backs fail waits for it", and a chain "stands in part only if an
operator gives up one of its shards" (the contract, Chains; P73).

Trigger: with one copy, a chain pays a fee and takes a million players off a leaderboard by name. A machine dies under it.
Until it is back, others give those players scores with plain ZADDs.

With --control they do so for 100,000.
"""

import time
from contextlib import suppress

from rig.case import CONTROL, finish, in_background, need, say, until
from rig.client import call, fast, is_refused
from rig.cluster import start_fleet
from rig.slots import tags

PLAYERS = 1_048_000
fleet = start_fleet(3, 3, {"op_timeout_ms": 300000, "lease_ms": 3000}, copies=1)
home, market, far = (tags(3)[fleet.shards_on(node)[0]] for node in range(3))
board, replies = market + "board", []
call(0, "MSET", home + "gold", 100, home + "games", 0)
counts = [("INCR", tag + "games") for tag in (home, far) * 29]
removal = ("ZREM", board, *(f"player{number:08}" for number in range(PLAYERS)))
watcher, scorer, busy = fleet.client(0), fast(1), fast(2)
in_background(lambda: until(lambda: busy("EVAL", "for i = 1, 3000000 do end", 1, far) and False, 60, 0))  # Slows the steps.
player = in_background(lambda: replies.append(fleet.client(0, timeout=300).chain(("DEBIT", home + "gold", 1), *counts, removal)))
until(lambda: int(watcher("GET", home + "games")) or replies, 60, 0)
fleet.lose(2)
time.sleep(5)
need(0 < (games := int(call(0, "GET", home + "games"))) < 29, f"the chain was not caught part way: {games}, {replies}")
with suppress(TimeoutError):  # They may have to wait for the chain.
    for first in range(0, 100_000 if CONTROL else PLAYERS, 5000):
        scorer("ZADD", board, *(word for number in range(first, first + 5000) for word in (number, f"player{number:08}")))
fleet.start(2)
need(fleet.healthy(60), "the cluster did not recover")
player.join()
gold, left = call(0, "GET", home + "gold"), call(0, "ZCARD", board)
last = replies[0][-1] if isinstance(replies[0], list) else replies[0]
say(f"the board has {left} scores, and the gold is {gold!r}")
finish(is_refused(last) and gold != b"100", f"the chain's reply ends in {last}")
