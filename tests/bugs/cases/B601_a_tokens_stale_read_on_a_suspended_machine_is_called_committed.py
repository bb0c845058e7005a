"""Promise 6: the surviving operations on each key are linearizable. The contract says that this assumes nothing of clocks.

A new value is confirmed. A token's later GET gives the old one, and SESSION WAIT says that this read is committed.
So its session goes on from the stale value, and is never told. Every setting has its default.

Trigger: one of three machines is suspended for 3 s with both its clocks still, as in B73, just after it has run a command.
Its shard fails over. The GET waits at its gateway as it wakes, and its links come back a moment later.

--control lets the clocks run on during the pause. With --no-mirrors the same read is rolled back, and its session is told.
"""

import sys
import time

from rig.case import CONTROL, finish, need, say
from rig.client import PromptClient, attempt, fast, is_refused, settled
from rig.network import heal
from rig.slots import key_on
from rig.suspension import Suspendable


def is_wrong(name):
    fleet = Suspendable(name, {"mirrors": False} if "--no-mirrors" in sys.argv else None)
    key, player = key_on(fleet.shard, 3), PromptClient(2)
    token = player("SESSION", "NEW")
    need(settled(0, "SET", key, "old") == "OK", "the cluster took no writes")
    time.sleep(0.6)
    for _ in range(2):  # An idle shard ends its first version at once, and the next after 50 ms.
        player("GET", key)
        time.sleep(0.005)
    fleet.suspend()
    time.sleep(3)
    need(settled(0, "SET", key, "new") == "OK", "the shard did not fail over")
    player.begin("SESSION", "DO", token, "GET", key)
    fleet.wake(clocks_have_run=CONTROL)
    player.has_reply(0.1)
    heal()
    reply = player.read()
    value, committed = (reply, None) if is_refused(reply) else (reply[1], attempt(fast(0), "SESSION", "WAIT", 5000, reply[0]))
    say(f"after SET new was confirmed, a later GET gives {value}, and SESSION WAIT gives {str(committed)[:36]}")
    fleet.kill()
    return (value, committed) == (b"old", 1)


shown = any(is_wrong(f"fleet-{n}") for n in range(3))
finish(shown, "a stale read was called committed" if shown else "no stale read was called committed, in 3 suspensions")
