"""In a cluster with relays, a sick machine that runs both a relay and a coordinator is never found sick, and keeps its shards.

Promises: a machine that loses packets is named by `status`, and its shards leave within about ten seconds, and above
`relay_above` workers, relays change no promise.

Trigger: three machines with more workers than `relay_above`, so that each runs a relay. At the default that takes 43 workers each;
here the setting is lowered. Node 1 loses 15% of its packets. With --control there are no relays.
"""

import time

from rig.case import CONTROL, finish_timed, need, until
from rig.machines import Machines
from rig.network import lose_packets
from rig.servers import Etcd

machines = Machines(
    3, {"relay_above": 128 if CONTROL else 4}, members=(), etcd=[Etcd().start().url], shards=18, copies=2, workers=3
).start()
need(machines.healthy(40), "the cluster did not start")
sick = 1
lose_packets(sick, 3, 15)
began = time.time()


def owned(status):
    return sum(shard["node"] == sick for shard in status["shards"])


def is_out():
    return (status := machines.status()).get("slow") == [sick] and owned(status) == 0


is_found, status = until(is_out, 40, 1), machines.status()
finish_timed(
    not is_found,
    f"{time.time() - began:.0f} s after node {sick} began to lose packets, status has slow = {status.get('slow')}, "
    f"and it owns {owned(status)} of 18 shards",
)
