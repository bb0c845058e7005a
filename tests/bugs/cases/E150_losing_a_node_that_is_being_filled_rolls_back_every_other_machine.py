"""P88, P89: with mirrors, a lost machine costs a session at most its last requests on one of that machine's shards,
and no operation of another machine is lost. That is to hold if its mirrors live and every shard keeps two copies.

Trigger: one machine is lost while shards are moving to it, as after it has been added or a drain has been undone.
Nothing else fails. Twenty of the players use only shards that never leave the other three machines.

--control loses the same machine after the moves have ended.
"""

import random
import time

from rig.case import BEGAN, CONTROL, finish_timed, no_scene, say, until
from rig.cluster import Fleet, settle
from rig.loads import Players

SHARDS, TRIALS = 128, 3 if CONTROL else 8
fleet = Fleet("fleet", 4, shards=SHARDS, copies=2, workers=2).start()
settle(fleet)
own, report = fleet.shards_on(3), []
for trial in range(TRIALS):
    if time.time() - BEGAN > 100:
        break
    if fleet.run("drain", 3, timeout=60)[0] != 0:
        no_scene("the drain failed")
    settle(fleet)
    before = fleet.status()["worldline"]
    roamers = Players(24, range(SHARDS), SHARDS, [0, 1, 2], 0.002)
    bystanders = Players(20, [shard for shard in range(SHARDS) if shard not in own], SHARDS, [0, 1, 2])
    time.sleep(0.5)
    fleet.run("drain", 3, "--undo")
    if CONTROL:
        until(lambda: len(fleet.shards_on(3)) >= len(own), 30)
        settle(fleet)
    else:
        until(lambda: len(fleet.shards_on(3)) >= 8, 30, 0.01)
        time.sleep(random.random() * 0.05)
    if fleet.status()["worldline"] != before:
        no_scene("a rollback came before the fault")
    fleet.lose(3)
    until(lambda: fleet.status()["worldline"] > before, 10)
    time.sleep(1.5)
    roamers.stop()
    bystanders.stop()
    wide = [loss for loss in roamers.losses + bystanders.losses if len(set(loss)) > 1]
    report.append(len(wide))
    say(
        f"trial {trial}: {len(wide)} of 44 sessions lost work on several shards ({sum(map(len, wide))} operations); "
        f"{len(bystanders.losses)} of 20 never used node 3's shards and lost work"
    )
    if wide:
        break
    fleet.start(3)
    until(lambda: len(fleet.shards_on(3)) >= len(own), 30)
    settle(fleet)
for line in fleet.log("is rolled back with it")[-2:]:
    say(line)
finish_timed(any(report), f"sessions that lost operations on more than one shard, in each loss of node 3: {report}")
