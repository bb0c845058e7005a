# Expected to fail: open bug D137.
"""A stop in turn, with no fault and no stall, leaves every witness in one zone if the leader is the third from last to stop.

Promises: P87 (with three zones and two copies, every shard serves again after any one zone is lost), and P52 (nodes may be stopped
"in any order and at any interval").

Trigger: six machines in three zones are stopped cleanly, a second or so apart. The leader's successor gives up the lead, and its node is
stopped before it leads again. With --control the last two are stopped only once it does.
"""

import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import count_kept, durable
from rig.machines import Machines
from rig.slots import keys_by_shard

machines, keys = Machines(6, members=(0, 2, 4), zones=[0, 0, 1, 1, 2, 2], shards=12, copies=2).switch_on(), keys_by_shard(12)
need(machines.healthy(60), "the cluster did not start")
need(durable(0).many([("SET", key, 1) for key in keys]) == ["OK"] * 12, "the cluster took no writes")
time.sleep(1)
leader = machines.status()["leader"]
first, last = (node for node in (0, 2, 4) if node != leader)
for node in first + 1, first, leader + 1:
    machines.stop(node)
    time.sleep(1)
machines.stop(leader)
until(lambda: "hears from too few nodes" in str(machines.node_log(last)), 5, 0.05)
if CONTROL:
    need(until(lambda: machines.status()["shards"], 30), "nobody leads")
for node in last, last + 1:
    machines.stop(node)
    time.sleep(1)
machines.kill_etcd()
say(*machines.log("witnesses of the store are now")[-1:])
machines.switch_on(first, first + 1, leader, leader + 1)


def serving() -> int:
    try:
        return count_kept(durable(first).many([("GET", key) for key in keys]), b"1")
    except OSError:
        return 0


if not until(lambda: serving() == 12, 35):
    say("status:", machines.complaints()[-1:])
finish_timed((count := serving()) < 12, f"with two zones of three started, {count} of 12 shards serve")
