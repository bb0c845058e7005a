"""P87: machines that fail within a third of a lease of each other cost one rollback. P88, P89: the other machines lose nothing.

Trigger: six machines in three zones. Both of one zone are killed at one instant, and started again at once. Nothing else fails.
It turns on the order in which their workers join, so the case has many trials, and a run may miss it.

--control starts them again only after the rollback.
"""

import signal
import time

from rig.case import BEGAN, CONTROL, finish_timed, say, until
from rig.cluster import Fleet, settle
from rig.loads import Players
from rig.processes import signal_all

SHARDS, ZONE, REST = 24, (2, 5), (0, 1, 3, 4)
fleet = Fleet("fleet", 6, shards=SHARDS, copies=2, workers=1)
for node, own in fleet.nodes.items():
    own["zone"] = "abc"[node % 3]
settle(fleet.start())
others = [shard for node in REST for shard in fleet.shards_on(node)]
counts, bystanders_hit = [], 0
while time.time() - BEGAN < 55 and max(counts, default=0) < 2:
    until(lambda: all(len(fleet.shards_on(node)) >= SHARDS // 6 for node in ZONE), 15)
    fleet.healthy()
    before = len(fleet.log("rolling back"))
    roamers, bystanders = Players(8, range(SHARDS), SHARDS, REST, 0.002), Players(8, others, SHARDS, REST, 0.002)
    time.sleep(0.5)
    signal_all(fleet.processes(*ZONE), signal.SIGSTOP)
    fleet.kill(*ZONE)
    if CONTROL:
        until(lambda before=before: len(fleet.log("rolling back")) > before, 10)
    fleet.start(*ZONE)
    time.sleep(1)
    roamers.stop()
    bystanders.stop()
    lines = fleet.log("rolling back")[before:]
    counts.append(len(lines))
    if len(lines) > 1:
        bystanders_hit += len(bystanders.losses)
        say(*lines)
finish_timed(max(counts) > 1, f"rollbacks for each kill of one zone: {counts}; {bystanders_hit} sessions of other zones lost work")
