# Expected to fail: open bug D605.
"""The leader's machine loses its path to one node, and dies two seconds later. The other two machines are sound, and never serve again.

Promise: P62, "With two copies and etcd, every shard commits without any one machine", and P20.
Trigger: three nodes, two copies, etcd, all at their defaults. Every fault is the leader's machine's: first one of its paths, then all of it.
In the control it dies with no warning.
"""

import time

from rig.case import CONTROL, finish_timed, forbid, need, say, until
from rig.client import call, is_other, settled
from rig.cluster import confirmed_at, settle, start_fleet
from rig.network import cut, heal

SHARDS = 6
fleet = start_fleet(3, SHARDS, etcd=True)
settle(fleet)
leader = fleet.status()["leader"]
far, near = (leader + 1) % 3, (leader + 2) % 3
need(settled(near, "SET", "gold", "confirmed") == "OK", "a write failed")

if not CONTROL:
    cut([leader], [far])
time.sleep(2)
fleet.lose(leader)
heal()

began = time.time()
until(lambda: confirmed_at(near, SHARDS) == SHARDS, 35)
serving = confirmed_at(near, SHARDS)
say(fleet.log("witnesses of the store are now")[-1:])
forbid(is_other(call(near, "GET", "gold"), b"confirmed"), "a confirmed write is gone")
finish_timed(serving < SHARDS, f"{time.time() - began:.0f} s after node {leader} died, {serving} of {SHARDS} shards serve: {fleet.complaints()[-1:]}")
