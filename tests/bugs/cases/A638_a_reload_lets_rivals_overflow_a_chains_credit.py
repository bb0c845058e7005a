# Expected to fail: open bug A638.
"""A shard that is loaded again forgets how far a held counter has moved, so rivals can overflow a chain's credit.

Promise: "any write that could make a step or a pay-back fail waits for it", and a chain "stands in part only if an operator
gives up or restores one of its shards" (the contract, Chains; P73).

Trigger: with one copy, a machine dies under a chain that has paid and has yet to credit. A rival adds 4.5e18 to the credit's
counter, that counter's worker is killed, and the rival adds as much again.

With --control the worker is not killed, and the second addition waits.
"""

import signal
import time
from contextlib import suppress

from rig.case import CONTROL, finish, in_background, need, say, until
from rig.client import FAST, Client, address, call, fast, is_refused, settled
from rig.cluster import start_fleet
from rig.processes import signal_all
from rig.slots import tags

PRICE, RIVALS = 10**17, 45 * 10**17
fleet = start_fleet(3, 3, {"op_timeout_ms": 300000, "lease_ms": 3000}, copies=1)
home, market, far = (tags(3)[fleet.shards_on(node)[0]] for node in range(3))
ann, bob, replies = home + "gold", market + "gold", []
call(0, "MSET", ann, PRICE, home + "games", 0, bob, 2 * 10**17)
counts = [("INCR", tag + "games") for tag in (home, far) * 29]
watcher, busy = fleet.client(0), fast(2)
in_background(lambda: until(lambda: busy("EVAL", "for i = 1, 3000000 do end", 1, far) and False, 60, 0))  # Slows the steps.
player = in_background(lambda: replies.append(fleet.client(0, timeout=300).chain(("DEBIT", ann, PRICE), *counts, ("INCRBY", bob, PRICE))))
until(lambda: int(watcher("GET", home + "games")) or replies, 60, 0)
fleet.lose(2)
time.sleep(5)
need(0 < (games := int(call(0, "GET", home + "games"))) < 29, f"the chain was not caught part way: {games}, {replies}")
for is_second in (False, True):
    if is_second and not CONTROL:
        signal_all(fleet.pids(1, "worker"), signal.SIGKILL)
        time.sleep(1)
        settled(0, "GET", bob)
    with suppress(TimeoutError):  # It may have to wait for the chain.
        say("the rival's INCRBY gives", Client(FAST, address(0), timeout=3)("INCRBY", bob, RIVALS))
fleet.start(2)
need(fleet.healthy(60), "the cluster did not recover")
player.join()
last = replies[0][-1] if isinstance(replies[0], list) else replies[0]
gold = call(0, "GET", ann)
finish(is_refused(last) and gold == b"0", f"Ann has {gold!r}, and the chain's reply ends in {last}")
