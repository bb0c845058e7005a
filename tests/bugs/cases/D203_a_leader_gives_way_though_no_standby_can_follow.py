"""Promise: progress needs only a reachable copy of each shard, the store, and most witnesses.

Trigger: every link between three machines loses packets of over 1,400 bytes, as with a wrong MTU on their switch. Small writes go on
committing, until the leader gives way to standbys that cannot claim the lead. In the control only the leader's links lose them.
"""

import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.cluster import confirmed_at, settle
from rig.machines import Machines
from rig.network import between
from rig.processes import sh
from rig.servers import Etcd

SHARDS = 32
sh("ip link set lo mtu 1500")
machines = Machines(3, members=(), etcd=[Etcd().start().url], shards=SHARDS, copies=2, workers=4)
settle(machines.start())
leader = machines.status()["leader"]
one, other = {0, 1, 2} - {leader}
need(confirmed_at(one, SHARDS) == SHARDS, "the cluster took no writes")
between([leader], [one, other], "meta length > 1400 drop")
if not CONTROL:
    between([one], [other], "meta length > 1400 drop")
time.sleep(15)
serves = until(lambda: isinstance(machines.client(one)("INCR", "small"), int), 20)
say(machines.log("no longer leading", "waits for witnesses")[:2])
finish_timed(not serves, f"node {leader} led, now {machines.status().get('leader')} does, and a small write is confirmed: {serves}")
