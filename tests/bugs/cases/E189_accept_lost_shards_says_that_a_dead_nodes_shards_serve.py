"""`accept lost-shards` waits for a dead node's shards, and then says that they serve.

Promise: the operator's tools do what they say (P178).

Trigger: one of three machines with one copy is lost, and the command is run at once. In the control it is run after the rollback.
"""

from rig.case import CONTROL, finish, need, until
from rig.cluster import start_fleet

fleet = start_fleet(3, 6, {"lease_ms": 3000}, copies=1)
worldline = fleet.status()["worldline"]
fleet.lose(2)
if CONTROL:
    need(until(lambda: fleet.status()["worldline"] > worldline, 30), "there was no rollback")
status, words = fleet.run("accept", "lost-shards", "--yes")
finish(status == 0 or "shards serve" in words, f"with node 2 dead, it says: {words}")
