# Expected to fail: open bug D137.
"""After a cluster has been stopped one node at a time, all its witnesses are in one zone, and it cannot start without that zone.

Promises: "No zone has half the witnesses", P87 (with three zones and two copies, every shard serves again after any one zone
is lost), and P52 (nodes may be stopped "in any order and at any interval").

Trigger: six machines in three zones are stopped cleanly in the order of their ids, a second apart. Zones 0 and 1 are then started,
and zone 2 does not come back. With --control all six are stopped at once.
"""

import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import DURABLE, Client, address, count_kept
from rig.machines import Machines
from rig.slots import keys_by_shard

SHARDS = 12
machines = Machines(6, members=(0, 2, 4), zones=[0, 0, 1, 1, 2, 2], shards=SHARDS, copies=2).switch_on()
need(machines.healthy(60), "the cluster did not start")
keys = keys_by_shard(SHARDS)
need(Client(DURABLE, address(0)).many([("SET", key, 1) for key in keys]) == ["OK"] * SHARDS, "the cluster took no writes")
time.sleep(1)
if CONTROL:
    machines.stop()
for node in list(machines.running):
    machines.stop(node)
    time.sleep(1)
machines.kill_etcd()
say(*[line.split("INFO")[1] for line in machines.log("witnesses of the store are now")[-1:]] or ["the witnesses never changed"])

machines.switch_on(0, 1, 2, 3)
began = time.time()


def serving():
    try:
        return count_kept(Client(DURABLE, address(0)).many([("GET", key) for key in keys]), b"1")
    except OSError:
        return 0


if not until(lambda: serving() == SHARDS, 45):
    say("status:", machines.complaints()[-1])
count = serving()
finish_timed(count < SHARDS, f"{time.time() - began:.0f} s after two zones of three were started, {count} of {SHARDS} shards serve")
