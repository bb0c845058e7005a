"""While a chain waits for a dead machine, others may grow a key until its last step is too much work. It then stands in part.

Promise: "a write that could make one of its steps or pay-backs fail waits for it" (the contract, Chains; P73).

Trigger: with one copy, chains pay a fee and trim a leaderboard. A machine dies under them. Until it is back, others add
three million scores with plain ZADDs. No key has a deadline or a wrong type.

With --control they add 100,000.
"""

import time
from contextlib import suppress
from functools import partial

from rig.case import CONTROL, finish, in_background, need, no_scene, say
from rig.client import call, fast, is_refused
from rig.cluster import start_fleet
from rig.slots import tags

fleet = start_fleet(3, 3, {"op_timeout_ms": 300000}, copies=1)
home, market, far = (tags(3)[fleet.shards_on(node)[0]] for node in range(3))
board, replies, is_over = market + "board", [], False
call(0, "SET", home + "gold", 10**9)


def play(number: int) -> None:
    client = fleet.client(0, timeout=300)
    counts = [("INCR", f"{tag}games{number}") for tag in (home, far) * 25]
    time.sleep(number / 100)
    while not is_over:
        replies.append(client.chain(("DEBIT", home + "gold", 1), *counts, ("ZREMRANGEBYSCORE", board, 0, 1_500_000)))


players = [in_background(partial(play, number)) for number in range(40)]
time.sleep(3)
fleet.lose(2)
is_over, scorer = True, fast(1)
time.sleep(2)
if not any(int(call(0, "GET", f"{home}games{number}")) % 25 for number in range(40)):
    no_scene("no chain was caught part way")
with suppress(TimeoutError):  # They may have to wait for the chains.
    for first in range(0, 100_000 if CONTROL else 3_000_000, 5000):
        scorer("ZADD", board, *(word for number in range(first, first + 5000) for word in (number, f"player{number}")))
fleet.start(2)
need(fleet.healthy(60), "the cluster did not recover")
for player in players:
    player.join()
in_part = [reply for reply in replies if isinstance(reply, list) and is_refused(reply[-1])]
say("the board has", call(0, "ZCARD", board), "scores")
finish(in_part, f"{len(in_part)} chains stand in part: {[reply[-1] for reply in in_part[:1]]}")
