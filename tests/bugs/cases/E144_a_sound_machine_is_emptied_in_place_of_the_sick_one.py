"""While one coordinator's machine is stopped, a sick machine gets a sound one blamed: the sound one is emptied, and the sick one is given
its shards.

Promises: a machine that loses packets is named by `status`, and its shards leave, and a sound machine is not called sick.

Trigger: five machines, of which the first three run coordinators. Node 2 is stopped cleanly, as for maintenance. Node 1 then loses 15%
of its packets. With --control it is node 4 that is stopped.
"""

import shutil
import time

from rig.case import CONTROL, finish_timed, need, no_scene, say, until
from rig.machines import Machines
from rig.network import heal, lose_packets
from rig.servers import Etcd

etcd = Etcd().start()
for trial in range(2 if CONTROL else 5):
    machines = Machines(5, members=(), etcd=[etcd.url], name=f"trial-{trial}", shards=10, copies=2).start()
    need(machines.healthy(40), "the cluster did not start")
    stopped = 4 if CONTROL else 2
    machines.stop(stopped)

    def is_mended():
        return (shards := machines.status()["shards"]) and all(not it["problem"] and stopped not in it["copies"] for it in shards)

    need(until(is_mended, 30), "the stopped node's copies were not made again")
    lose_packets(1, 5, 15)
    began = time.time()

    def owned(status, node):
        return sum(shard["node"] == node for shard in status["shards"])

    def is_out():
        return (status := machines.status()).get("slow") == [1] and owned(status, 1) == 0

    is_found = until(is_out, 30, 1)
    if not is_found:
        status = until(lambda: (it := machines.status())["shards"] and it, 5) or no_scene("no coordinator answers")
        finish_timed(
            True,
            f"30 s after node 1 began to lose packets, status has slow = {status['slow']}; node 1 owns {owned(status, 1)} of 10 shards, "
            f"and node 0 owns {owned(status, 0)}",
        )
    say(f"node 1 was found sick and emptied in {time.time() - began:.0f} s")
    machines.kill()
    heal()
    shutil.rmtree(machines.dir)
finish_timed(False, "the sick machine was named and emptied each time")
