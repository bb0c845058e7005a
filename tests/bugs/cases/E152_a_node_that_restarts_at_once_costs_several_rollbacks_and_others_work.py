"""P87: machines that fail together cost one rollback. P88, P89: with mirrors, a lost machine costs no operation on any
other machine.

Trigger: kill -9 of one whole node, which is started again within the lease, as a service manager or a container runtime may.
Nothing else fails. The players who are judged use only shards of the other two machines.

--control starts the node again only after its rollback.
"""

import time

from rig.case import BEGAN, CONTROL, finish_timed, say, until
from rig.cluster import Fleet, settle
from rig.loads import Players

SHARDS = 128
fleet = Fleet("fleet", 3, shards=SHARDS, copies=2, workers=4).start()
counts, bystanders_hit = [], 0
for trial in range(4 if CONTROL else 8):
    if time.time() - BEGAN > 90:
        break
    until(lambda: len(fleet.shards_on(2)) >= SHARDS // 3, 30)
    settle(fleet)
    own, before = fleet.shards_on(2), fleet.status()["worldline"]
    roamers = Players(10, range(SHARDS), SHARDS, [0, 1], 0.002)
    bystanders = Players(20, [shard for shard in range(SHARDS) if shard not in own], SHARDS, [0, 1], 0.005)
    time.sleep(0.3)
    fleet.lose(2)
    if CONTROL:
        until(lambda: fleet.status()["worldline"] > before, 10)
    else:
        time.sleep(0.1)
    fleet.start(2)
    time.sleep(1.5)
    roamers.stop()
    bystanders.stop()
    counts.append(fleet.status()["worldline"] - before)
    bystanders_hit += len(bystanders.losses)
    say(
        f"trial {trial}: {counts[-1]} rollbacks; {len(bystanders.losses)} of 20 sessions that never used node 2 lost "
        f"{sum(map(len, bystanders.losses))} operations"
    )
    if counts[-1] > 1 or bystanders_hit:
        break
for line in fleet.log("rolling back", "is rolled back with it")[-3:]:
    say(line[:240])
finish_timed(
    max(counts) > 1 or bystanders_hit > 0,
    f"rollbacks for each kill of one node: {counts}; {bystanders_hit} sessions lost work though they never used that node",
)
