"""After a one-way cut, the leader keeps taking shards that serve and moving them back to the machine on which they cannot, so they are down
most of the time.

Promises: P62 (with two copies and etcd, any one machine can be cut off, and every shard commits meanwhile), and contract.md's
"Progress", which assumes only that every shard has a reachable copy, and that the store and most witnesses work.

Trigger: five machines. Node 4's packets to the other nodes' workers are dropped, as by an egress rule. It still reaches the
coordinators, and every node reaches it. With --control its packets to the coordinators are dropped too.
"""

import threading
import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import DURABLE, PORT, Client, address
from rig.machines import Machines
from rig.network import nft
from rig.servers import Etcd
from rig.slots import keys_by_shard

SHARDS = 20
machines, keys = Machines(5, members=(), etcd=[Etcd().start().url], shards=SHARDS, copies=2).start(), keys_by_shard(SHARDS)
need(machines.healthy(40), "the cluster did not start")


def confirmed():
    try:
        return Client(DURABLE, address(3), 20).many([("SET", key, 1) for key in keys]).count("OK")
    except OSError:
        return 0


need(confirmed() == SHARDS, "the cluster took no writes")
threading.Thread(target=lambda: until(lambda: confirmed() < 0, 70, 0.3), daemon=True).start()

ports = f"{PORT + 10}, {PORT + 1}" if CONTROL else PORT + 10
nft(
    f"table ip cut "
    f"{{ chain egress {{ type filter hook output priority 0; ip saddr {address(4)} ip daddr != {address(4)} tcp dport {{ {ports} }} drop; }}; }}"
)
time.sleep(30)
looks = []
for _ in range(60):
    shards = machines.status()["shards"]
    looks.append(SHARDS - sum(shard["serving"] for shard in shards))
    time.sleep(0.5)
say("status:", machines.complaints()[:1])
bad = sum(map(bool, looks))
finish_timed(
    bad > len(looks) // 4,
    f"from 30 to 60 s after the cut, some shard was out of service in {bad} of {len(looks)} looks, "
    f"and {sum(looks) / len(looks):.1f} of {SHARDS} on average",
)
