"""Promise: clusters are kept apart (P164), and confirmed data is never lost (P18).

Trigger: two machines that ran coordinators die in turn. Their ids and addresses pass to a new, blank cluster.
With --control that has other addresses.
"""

from rig.case import CONTROL, finish, need, until
from rig.client import address, call, settled
from rig.cluster import Fleet, settle
from rig.servers import Etcd

FIRST = 20 if CONTROL else 0
live = Fleet("live", 5, {"lease_ms": 2000}, shards=4, etcd=[Etcd().start().url], name="live").start()
need(live.healthy(60) and settled(0, "SET", "gold", 7) == "OK", "the cluster did not start")
for node in 0, 1:
    live.lose(node)
    del live.nodes[node]
    live.write_config()
    need(until(lambda node=node: live.healthy(0) and not live.shards_on(node), 60), "the cluster did not mend itself")
    settle(live)

staging = Fleet("staging", 2, {"lease_ms": 2000}, shards=4, name="staging")
staging.nodes = {node: {"address": address(FIRST + node)} for node in (0, 1)}
staging.start(wrapper=["env", "-u", "TIDEMARK_INIT"]).run("init")
need(until(lambda: staging.log("has none of this config's nodes") or staging.healthy(0), 60), "it neither started nor said why")
seen = settled(FIRST, "GET", "gold") if staging.healthy(5) else call(FIRST, "GET", "gold")
finish(seen == b"7", f"the new cluster gave {seen} for a key of the first")
