"""`import` of a Redis Cluster copies the functions of only one master, and says that all is verified.

Promise: "It copies one server or every master of a cluster, with deadlines, databases, streams' groups and functions". It exits with 0
only if all has been compared, and lists what it cannot copy.

Trigger: a library that is not on the master with the first slots. Redis Cluster does not spread `FUNCTION LOAD`, so one that was
loaded through a single connection, beside the keys that it works on, is on one master only.

With --control the library is loaded on every master.
"""

from rig.case import CONTROL, finish, need, say
from rig.client import answered
from rig.cluster import Fleet
from rig.loads import library
from rig.servers import redis_cluster
from rig.slots import key_on

PORTS = [7000, 7001, 7002]
masters = redis_cluster(PORTS)

key = key_on(2, 3)
for master in masters if CONTROL else masters[2:]:
    master("FUNCTION", "LOAD", library("trade"))
need(masters[2].many([["SET", key, 1], ["FCALL", "trade", 1, key]]) == ["OK", b"trade ran"], "the function does not run at the source")

fleet = Fleet("cluster", 1, shards=4).start()
need(fleet.healthy(), "the cluster did not start")
code, output = fleet.run("import", f"redis://127.0.0.1:{PORTS[2]}")
say(output.splitlines()[0])
reply = answered(fleet.client()("FCALL", "trade", 1, key))
finish(code == 0 and reply != b"trade ran", f"import exits with {code}, and the source's function then gives {reply!r}")
