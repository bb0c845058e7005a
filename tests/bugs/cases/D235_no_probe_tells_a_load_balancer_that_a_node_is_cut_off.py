"""Every command fails at a node that is cut off, and no probe tells it from the nodes that serve.

Promise: `/ready` is 200 while this node serves its shards, its copies are current, and it has its vote (monitoring.md).
Trigger: node 2 is cut off from the others, but not from clients. The cut then heals.
"""

from rig.case import finish, finish_timed, until
from rig.client import monitor
from rig.cluster import start_fleet
from rig.network import cut, heal

start_fleet(3, 6, {"lease_ms": 2000})


def codes() -> list[int | None]:
    return [monitor(node, "/ready")[0] for node in range(3)]


def expect(wanted: list[int], when: str) -> None:
    if not until(lambda: codes() == wanted, 40):
        finish_timed(True, f"{when}, /ready gives {codes()}")


if 404 in codes():
    finish(True, "there is no /ready")
expect([200, 200, 200], "with no fault")
cut([2], [0, 1])
expect([200, 200, 503], "with node 2 cut off")
heal()
expect([200, 200, 200], "after the cut")
finish_timed(False, "/ready failed only on the node that was cut off, and only meanwhile")
