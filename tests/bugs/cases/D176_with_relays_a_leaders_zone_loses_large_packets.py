"""Promise: a machine that loses large packets is named by `status`, and its shards leave within about ten seconds. Progress needs
only a reachable copy of each shard, the store, and most witnesses.

Trigger: six machines in three zones, with relays, as above 128 workers. Here that setting is lowered. The uplink of the leader's zone
loses every packet of over 1,400 bytes, as with a wrong MTU on a rack's switch. The leader stays, and no shard serves.
In the control there are no relays. With --cut the uplink loses every packet, which also holds.
"""

import signal
import sys
import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import DURABLE, Client, address
from rig.cluster import settle
from rig.machines import Machines
from rig.network import between
from rig.processes import sh, signal_all
from rig.servers import Etcd
from rig.slots import keys_by_shard

SHARDS = 128
sh("ip link set lo mtu 1500")
tuning, keys = None if CONTROL else {"relay_above": 2}, keys_by_shard(SHARDS)
machines = Machines(6, tuning, members=(), zones=[0, 1, 2] * 2, etcd=[Etcd().start().url], shards=SHARDS, copies=2)
settle(machines.start())
for _ in range(4):  # Node 1 times a relay in its own zone.
    if (leader := machines.status()["leader"]) != 1:
        rivals = machines.pids(0, "coordinator") + machines.pids(2, "coordinator")
        signal_all(rivals, signal.SIGSTOP)
        time.sleep(2)
        signal_all(rivals, signal.SIGCONT)
        settle(machines)
need(leader == 1, "node 1 did not come to lead")
inside = {leader, leader + 3}
outside = set(range(6)) - inside


def confirmed() -> int:
    return Client(DURABLE, address(max(outside)), 20).many([("SET", key, "x" * 500) for key in keys]).count("OK")


need(confirmed() == SHARDS, "the cluster took no writes")
between(inside, outside, f"meta length > {0 if '--cut' in sys.argv else 1400} drop")
recovers = until(lambda: confirmed() == SHARDS and confirmed() == SHARDS, 45)
say(f"node {leader} led; slow = {machines.status().get('slow')};", machines.complaints()[:1])
finish_timed(not recovers, f"after the leader's zone began to lose packets, {confirmed()} of {SHARDS} shards came to confirm a write")
