# Expected to fail: open bug B617.
"""A node shows the leader commits that its history lacks, while etcd is down. The leader steps down, and a standby goes on serving that history.

Promise: "If a disk or the store shows an announced commit that the leader lacks, the cluster serves and overwrites nothing until an
operator chooses a history" (contract). The limit for snapshots lasts only "until a node with a later commit joins".
Trigger: two of three nodes and etcd run on snapshots, and etcd then goes down. The third node starts on its newest disk and joins the leader,
but cannot reach the other node. In the control etcd stays up.
"""

import time

from rig.case import CONTROL, finish, need, say, until
from rig.client import call, is_refused, settled
from rig.histories import Histories
from rig.network import cut

histories = Histories(3)
fleet = histories.fleet
histories.go_on("newest")
histories.put_back_disks("common")
histories.put_back_etcd("common")
histories.etcd.start()
fleet.start(0, 1)
need(settled(0, "SET", "other", "x", seconds=60) == "OK", "the snapshots did not serve")
time.sleep(3)
if not CONTROL:
    histories.etcd.kill()
    need(settled(0, "SET", "other", "y", seconds=30) == "OK", "the cluster did not do without etcd")
leader = fleet.status()["leader"]
cut([2], [1 - leader])
fleet.start(2)
need(until(lambda: fleet.log("has later commits than its own"), 20), "the leader was not shown the later commits")

time.sleep(3)
value, reply = call(leader, "GET", "key"), call(leader, "SET", "key", "parted")
for line in fleet.log("leading")[-4:]:
    say(line[:220])
finish(not is_refused(value) or reply == "OK", f"3 s after the leader saw them, a durable read gives {value}, and a write {reply[:40]}")
