"""`import` of a Redis Cluster fails every time, if reading one master takes longer than the source's `timeout` for idle clients.

Promise: "It copies one server or every master of a cluster".

Trigger: plain use, with `timeout` set at the source, and enough keys. Here it is 1 s, with 150,000 keys on the first master. The usual
60 to 300 s take that many times more keys.

With --control the source has no timeout.
"""

from rig.case import CONTROL, finish, need
from rig.cluster import Fleet
from rig.servers import redis_cluster
from rig.slots import key_on

PORTS = [7000, 7001, 7002]
masters = redis_cluster(PORTS)
for index, master in enumerate(masters):
    master(
        "EVAL", "for i = 1, ARGV[1] do redis.call('SET', '{' .. KEYS[1] .. '}' .. i, i) end", 1, key_on(index, 3), 10 if index else 150_000
    )
if not CONTROL:
    for master in masters:
        master("CONFIG", "SET", "timeout", 1)

fleet = Fleet("cluster", 1, shards=4).start()
need(fleet.healthy(), "the cluster did not start")
runs = [fleet.run("import", f"redis://127.0.0.1:{PORTS[0]}", "--overwrite") for _ in range(3)]
failures = [output.splitlines()[-1] for code, output in runs if code != 0]
finish(bool(failures), f"{len(failures)} of 3 imports failed {failures[-1:]}")
