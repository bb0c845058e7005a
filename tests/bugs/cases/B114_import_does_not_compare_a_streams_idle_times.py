"""`import --overwrite` calls a stream verified although its pending entries' idle times are those of the first run. `XAUTOCLAIM` then
takes a job from a consumer that has just renewed its claim, which the source would not do.

Promise: it keeps "streams' groups". It "rewrites what differs", and all "has been compared with the source".

Trigger: between the two runs of the guide, a consumer renews its claim with `XCLAIM ... JUSTID`, and the stream has no other change.

With --control the stream also gets a new entry, so that it is written again.
"""

import time

from rig.case import CONTROL, finish_timed, need
from rig.cluster import Fleet
from rig.servers import redis_server

fleet = Fleet("cluster", 1, shards=2).start()
need(fleet.healthy(), "the cluster did not start")
source = redis_server(7000)
source.many(
    [
        ["XADD", "jobs", "1-0", "pay", "ann"],
        ["XGROUP", "CREATE", "jobs", "workers", 0],
        ["XREADGROUP", "GROUP", "workers", "first", "STREAMS", "jobs", ">"],
    ]
)
need(fleet.run("import", "redis://127.0.0.1:7000")[0] == 0, "the first import failed")

time.sleep(12)
source("XCLAIM", "jobs", "workers", "first", 0, "1-0", "JUSTID")
if CONTROL:
    source("XADD", "jobs", "2-0", "pay", "bob")
code, output = fleet.run("import", "redis://127.0.0.1:7000", "--overwrite")
here, there = (client("XAUTOCLAIM", "jobs", "workers", "second", 10_000, 0, "JUSTID")[1] for client in (fleet.client(), source))
finish_timed(
    code == 0 and here != there,
    f"import --overwrite exits with {code}. A claim of jobs idle for 10 s then takes {there} at the source, and {here} in the cluster",
)
