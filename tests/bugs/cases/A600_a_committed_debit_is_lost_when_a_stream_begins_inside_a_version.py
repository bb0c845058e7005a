# Expected to fail: open bug A600.
"""Promises 1 to 4: what a session is told is committed survives, and if its credit survives, so does its debit.

A player debits Ann, and that shard's machine dies. The player credits Bob, and SESSION WAIT says that both are committed.
But Ann still has her gold, and the session is never told. Every setting has its default.

Trigger: two shards of one worker each log over 4 MiB in consecutive ticks of its timers, here because a key with a long name
expires on each. The second shard's new mirror stream then begins inside a version, and numbers that version's parts again.
The machine dies within that version.

--control leaves out the first shard's long key, and keeps the second's and the fault.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, need, say, until
from rig.client import WORKER_FAST, PromptClient, committed_value, durable, next_token
from rig.cluster import Fleet, settle
from rig.processes import signal_all
from rig.slots import tag_for

SHARDS, DOOMED = 6, 1


def trade(name):
    """Gives Ann's gold, Bob's gold, and what the session is told."""
    fleet = Fleet(name, 3, shards=SHARDS, copies=2).start()
    settle(fleet)
    first, second = (tag_for(shard, SHARDS) for shard in fleet.shards_on(DOOMED))
    ann, bob = second + "ann", tag_for(fleet.shards_on(0)[0], SHARDS) + "bob"
    machine, admin, player, other = fleet.processes(DOOMED), durable(0), PromptClient(0), PromptClient(DOOMED, WORKER_FAST)
    need(admin.many([("SET", ann, 100), ("SET", bob, 0)]) == ["OK"] * 2, "the cluster took no writes")
    other("GET", ann), player("GET", ann), player("GET", bob)
    token, due_ms = player("SESSION", "NEW"), int(time.time() * 1000) + 1500
    expiring = [(second + str(n), due_ms - 1) for n in range(128)] + [(second.encode() + os.urandom(5 << 20), due_ms)]
    expiring += [] if CONTROL else [(first.encode() + os.urandom(10 << 20), due_ms)]
    need(set(admin.many([("SET", key, 1, "PXAT", at) for key, at in expiring])) == {"OK"}, "the cluster took no long keys")
    traffic = other.encode(("INCR", second + "visits")) * 600

    time.sleep(max(0, (due_ms + 7) / 1000 - time.time()))
    other.socket.sendall(traffic)
    other.has_reply(1)
    token = next_token(player("SESSION", "DO", token, "DEBIT", ann, 30))
    signal_all(machine, signal.SIGKILL)
    credit = player("SESSION", "DO", token, "INCRBY", bob, 30)
    token = credit[0] if isinstance(credit, list) else token
    committed = player("SESSION", "WAIT", 5000, token)

    until(lambda: fleet.status()["worldline"] > 1, 20)
    outcome = committed_value(0, ann), committed_value(0, bob), committed
    say("Ann, Bob, and SESSION WAIT:", outcome, "and then SESSION INFO:", player("SESSION", "INFO", token))
    fleet.kill()
    return outcome


def is_wrong(outcome):
    ann, bob, committed = outcome
    return ann == 100 and (bob == 30 or committed in (1, 2))


outcomes = []
while len(outcomes) < 6 and not any(map(is_wrong, outcomes)):
    outcomes.append(trade(f"fleet-{len(outcomes)}"))
finish(any(map(is_wrong, outcomes)), f"of 100 gold, (Ann's, Bob's, how many operations were called committed): {outcomes}")
