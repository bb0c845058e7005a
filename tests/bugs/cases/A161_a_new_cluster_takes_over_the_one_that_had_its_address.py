"""A new, blank cluster takes over a running one of another name. Its clients read that one's keys, and delete them.

Promise: `name` keeps clusters apart (P164), and confirmed data is never lost (P18).

Trigger: a machine that ran a coordinator dies, and is deleted from the config. The cluster is healthy without it.
Its address passes to the only node of a new cluster, which has its own config, `name` and store, and the same secrets or none.

With --control the new node has another address.
"""

from rig.case import CONTROL, finish, need, say, until
from rig.client import address, call, settled
from rig.cluster import Fleet
from rig.servers import Etcd

MACHINE = 20 if CONTROL else 0
live = Fleet("live", 4, {"lease_ms": 2000}, shards=8, etcd=[Etcd().start().url], name="live").start()
need(live.healthy(60), "the cluster did not start")
need(live.client().many([("SET", f"gold:{n}", n) for n in range(100)]) == ["OK"] * 100, "the writes failed")
live.lose(0)
del live.nodes[0]
live.write_config()
need(live.healthy(60), "the cluster did not mend itself")

staging = Fleet("staging", 1, {"lease_ms": 2000}, shards=8, name="staging")
staging.nodes[0]["address"] = address(MACHINE)
staging.start(wrapper=["env", "-u", "TIDEMARK_INIT"])
say(*staging.run("init"))


def refuses() -> bool:
    return bool(staging.log("has none of this config's nodes"))


need(until(lambda: staging.healthy(0) or refuses(), 60), f"the new cluster neither started nor said why: {staging.complaints()}")
is_serving = staging.healthy(10)
seen = settled(MACHINE, "GET", "gold:7") if is_serving else call(MACHINE, "GET", "gold:7")
flushed = settled(MACHINE, "FLUSHALL") if is_serving else call(MACHINE, "FLUSHALL")
need(flushed == "OK" or refuses(), "the new cluster takes no writes")
staging.kill()
keys = settled(1, "DBSIZE", seconds=60)
need(isinstance(keys, int), f"the first cluster does not answer: {keys}")
finish(
    seen == b"7" or keys != 100,
    f"the new cluster gave {seen} for a key of the first. After a FLUSHALL there, the first has {keys} of its 100 keys",
)
