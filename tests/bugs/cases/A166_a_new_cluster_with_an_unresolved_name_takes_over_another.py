"""Promise: confirmed data is never lost (P18), and an empty store is written only for a node at its address in the config.

Trigger: a dead coordinator's address passes to the first node of a new cluster, whose second node's host name does not
resolve yet. Neither config sets `name`. With --control the host name resolves.
"""

from rig.case import CONTROL, finish, need, until
from rig.client import address, call, settled
from rig.cluster import Fleet
from rig.names import name_of, replace_file
from rig.servers import Etcd

live = Fleet("live", 4, {"lease_ms": 2000}, shards=4, etcd=[Etcd().start().url]).start()
need(live.healthy(60) and settled(0, "SET", "gold", 7) == "OK", "the cluster did not start")
live.lose(0)
del live.nodes[0]
live.write_config()
need(live.healthy(60), "the cluster did not mend itself")

replace_file("/etc/nsswitch.conf", "hosts: files\n")
replace_file("/etc/hosts", "127.0.0.1 localhost\n" + (f"{address(20)} {name_of(1)}\n" if CONTROL else ""))
staging = Fleet("staging", 2, {"lease_ms": 2000}, shards=4)
staging.nodes[1]["address"] = name_of(1)
staging.start(0, wrapper=["env", "-u", "TIDEMARK_INIT"])
need(until(lambda: staging.log("has none of this config's nodes") or call(0, "GET", "gold") == b"7", 60), "it neither served nor said why")
flushed = settled(0, "FLUSHALL", seconds=8)
staging.kill()
kept = settled(1, "EXISTS", "gold", seconds=60)
need(isinstance(kept, int), f"the first cluster does not answer: {kept}")
finish(not kept, f"the new cluster's FLUSHALL gave {flushed}, and the first has {kept} of its one key")
