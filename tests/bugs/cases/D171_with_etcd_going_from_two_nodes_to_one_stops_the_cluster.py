"""Promise: nodes can be removed as the guide says (P63), and the cluster then serves with no operator (P20).

Trigger: two nodes, one copy, etcd, and no fault. The operator follows the steps from two nodes to one that
`drain` prints: drain node 1, delete it from the config, restart node 0, and stop node 1 once the cluster is `healthy`. If node 1 leads
by then, nothing serves again, even after node 0 is restarted.
In the control node 1 never ran a coordinator.
"""

from rig.case import CONTROL, finish_timed, need, say, until
from rig.cluster import Fleet, confirmed_at, settle
from rig.servers import Etcd

SHARDS = 6
fleet = Fleet("f", 2, shards=SHARDS, copies=1, etcd=[Etcd().start().url])
if CONTROL:
    fleet.nodes[0]["coordinator"], fleet.nodes[1]["coordinator"] = True, False
settle(fleet.start())
need(confirmed_at(0, SHARDS) == SHARDS, "the cluster took no writes")
say(fleet.run("drain", 1))
need(not fleet.shards_on(1), "node 1 was not drained")
del fleet.nodes[1]
fleet.stop(0)
settle(fleet.start(0))


def has_node_1_led() -> bool:
    return fleet.status()["leader"] == 1 or bool(fleet.log("its node has left the cluster"))


for _ in range(0 if CONTROL else 8):  # Either node may come to lead.
    if not has_node_1_led():
        fleet.stop(0)
        settle(fleet.start(0))
need(CONTROL or has_node_1_led(), "node 1 did not come to lead")
fleet.stop(1)
if not until(lambda: confirmed_at(0, SHARDS) == SHARDS, 10):
    fleet.stop(0)
    fleet.start(0).healthy(20)
count = confirmed_at(0, SHARDS)
finish_timed(count < SHARDS, f"{count} of {SHARDS} shards confirm a write: {fleet.complaints()}")
