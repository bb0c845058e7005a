"""A cluster with two copies acts as if it had one, once its config lists only two nodes.

Promises: configuration.md: the default for `copies` "counts only at the founding". recovery.md: "With two copies a damaged store is moved
to `store.redb.damaged` and written again".

Trigger: three nodes are founded with `founders` and `copies` left to their defaults. Node 2 is drained and taken out of the config, and
the coordinator's store is then damaged. In the control the config has `founders = 3`.
"""

from pathlib import Path

from rig.case import CONTROL, finish, need, until
from rig.client import call, settled
from rig.cluster import Fleet

fleet = Fleet("fleet", 3, shards=6, founders=3 if CONTROL else None).start()
need(fleet.healthy(60) and settled(0, "SET", "gold", 100) == "OK", "the cluster did not start")
need(fleet.run("drain", 2)[0] == 0, "node 2 was not drained")
fleet.stop(2)
del fleet.nodes[2]
fleet.stop()
Path(f"{fleet.dir}/0/coordinator/store.redb").write_bytes(b"x" * 9000)
fleet.start()


def refusals() -> list[str]:
    return fleet.log("error: the coordinator's store")


need(until(lambda: refusals() or call(0, "GET", "gold") == b"100", 60), f"nothing serves, for another reason: {fleet.complaints()}")
finish(refusals(), (refusals() or ["the store was written again"])[0])
