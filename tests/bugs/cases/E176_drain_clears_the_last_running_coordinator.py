"""Promise: a node that `drain` says "can be stopped" can be stopped (P53), and `drain` warns of the only coordinator (E167).

Trigger: six machines with etcd, at the defaults, and no fault. The operator drains and stops nodes 0, 1 and 2 in turn, with `healthy`
in between. `drain 2` says that it can be stopped, though its coordinator is the last that runs. Every shard then stops.
In the control the third node is 3.
"""

from rig.case import CONTROL, finish_timed, need, until
from rig.cluster import confirmed_at, settle, start_fleet

SHARDS = 6
fleet = start_fleet(6, SHARDS, etcd=True)
for node in (0, 1, 3 if CONTROL else 2):
    settle(fleet)
    status, words = fleet.run("drain", node)
    if "can be stopped" not in words:
        need(node == 2, f"the drain failed: {words}")
        finish_timed(False, words)
    fleet.stop(node)
until(lambda: confirmed_at(5, SHARDS) == SHARDS, 20)
count = confirmed_at(5, SHARDS)
finish_timed(count == 0, f"drain said '{words}', and then {count} of {SHARDS} shards confirm a write")
