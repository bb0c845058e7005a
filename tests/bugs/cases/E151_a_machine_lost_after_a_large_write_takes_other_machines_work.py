"""P88, P89: a lost machine costs a session at most its last requests, all on that machine, and the other machines lose nothing.

Three machines have 1 Gbit/s links. A 12 MB value is written on X, and committed.
Some players then debit on X and credit on C, and X's machine is killed. Its mirror lives, and so do two copies of every shard.
Yet each player loses both operations, and so does a bystander who only used C.

--control writes 12 KB in place of 12 MB, and keeps the kill.
"""

import os
import shutil
import signal

from rig.case import CONTROL, finish_timed, need, no_scene, say, until
from rig.client import PromptClient, next_token
from rig.cluster import Fleet, settle
from rig.network import link_speed
from rig.processes import signal_all
from rig.slots import tag_for

SHARDS, PLAYERS = 6, 5
X, B, C = 2, 1, 0  # nodes. Node n's two workers have shards 2n and 2n + 1.
x, c = (tag_for(2 * node, SHARDS) for node in (X, C))


def lose_a_machine(name):
    fleet = Fleet(name, 3, shards=SHARDS, workers=2, copies=2).start()
    settle(fleet)
    if [(it["node"], it["worker"]) for it in fleet.status()["shards"]] != [divmod(n, 2) for n in range(SHARDS)]:
        no_scene("the layout is not the expected one")
    doomed, uploader, game = fleet.processes(X), PromptClient(X), PromptClient(C)
    tokens = game.many([("SESSION", "NEW")] * (PLAYERS + 1))

    def each(tokens, *command):
        return list(map(next_token, game.many([("SESSION", "DO", token, *command) for token in tokens])))

    uploader("SET", x + "large", os.urandom(12 << (10 if CONTROL else 20)))
    if not uploader.commit_shard(x + "large"):
        no_scene("the large write was not committed")
    tokens = each(each(tokens[:PLAYERS], "DECRBY", x + "ann", 30) + tokens[PLAYERS:], "INCRBY", c + "bob", 30)
    signal_all(doomed, signal.SIGSTOP)
    fleet.kill(X)
    need(until(lambda: fleet.status()["worldline"] > 1, 20), "there was no rollback")
    told = [game("SESSION", "WAIT", 10000, token) for token in tokens]
    lost = [
        int(it.split("issued=")[1].split()[0]) - int(it.split("kept=")[1].split()[0]) if str(it).startswith("ROLLBACK") else 0
        for it in told
    ]
    say("operations lost:", lost, *[line[line.index("whatever") :] for line in fleet.log("whatever depends")])
    if max(lost[:PLAYERS]) > 1 or lost[PLAYERS]:
        finish_timed(True, f"one machine was lost, and sessions lost work on another. The players, and then the bystander, lost {lost}")
    fleet.kill()
    shutil.rmtree(fleet.dir)


link_speed([X, B, C], 1000)
for n in range(4):
    lose_a_machine(f"fleet-{n}")
finish_timed(False, "in 4 losses of one machine, no session lost work on another")
