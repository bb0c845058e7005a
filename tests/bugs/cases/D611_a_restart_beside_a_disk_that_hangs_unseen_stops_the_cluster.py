# Expected to fail: open bug D611.
"""In an idle cluster, a disk that hangs leaves the cluster `healthy` and its node ready. `tidemark restart` then stops all service.

Promise: monitoring.md: "Even in an idle cluster, a fault shows within about three seconds", and "Stop a node only while every other is
ready". operations.md: `restart` stops a node only while the others are ready (P301, P323, P62).

Trigger: of three machines with two copies and etcd, one's disk hangs while no client is active. Ten seconds later another node is
restarted with `tidemark restart`. In the control a client writes meanwhile, so the fault shows, and the command stops nothing.
"""

import time

from rig.case import CONTROL, finish, need, say
from rig.client import call, is_refused, monitor, settled
from rig.disks import fleet_on_disks
from rig.servers import Etcd
from rig.slots import keys_by_shard

fleet, disks = fleet_on_disks(3, 200, shards=6, etcd=[Etcd().start().url])
keys, leader = keys_by_shard(6), fleet.status()["leader"]
hung, restarted = (node for node in fleet.nodes if node != leader)
need(all(call(leader, "SET", key, 1) == "OK" for key in keys), "the cluster took no writes")
time.sleep(2)

disks[hung].freeze()
for _ in range(10):
    for key in keys if CONTROL else ():
        call(leader, "INCR", key)
    time.sleep(1)
say(f"10 s after its disk hung, node {hung}'s /ready gives {monitor(hung, '/ready')[0]}, and healthy is {fleet.status()['healthy']}")
say(fleet.run("restart", restarted, "--timeout", 15)[1][-500:])

write = settled(leader, "SET", keys[0], 2, seconds=30)
read = call(leader, "GET", keys[0])
finish(is_refused(write), f"with two sound nodes running, a write gives {write!r:.20} and a read {read!r:.20}: {fleet.complaints()[:1]}")
