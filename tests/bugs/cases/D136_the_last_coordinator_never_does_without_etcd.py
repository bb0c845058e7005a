"""Losing two of the first three machines stops a large cluster for good, though a coordinator, most witnesses and every shard are left.

Promises: recovery.md: "With two copies, a cluster of `tidemark node` does without etcd after ten seconds", and contract.md: after any
machines fail together, "a shard that still has one current copy serves again".

Trigger: nine machines as operations.md deploys them, so that the first three each run a coordinator and a member of etcd. Machine 0
is lost, and the cluster becomes healthy again. Then machine 1 is lost. With --control it loses only its member of etcd, and machine 3
is lost in its place, so that etcd is just as broken and as many nodes are gone.
"""

import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import DURABLE, Client, address
from rig.machines import Machines
from rig.slots import keys_by_shard

SHARDS = 18
machines = Machines(9, shards=SHARDS, copies=2).switch_on()
need(machines.healthy(60), "the cluster did not start")


def confirmed():
    return Client(DURABLE, address(8), 15).many([("SET", key, 1) for key in keys_by_shard(SHARDS)]).count("OK")


need(confirmed() == SHARDS, "the cluster took no writes")

machines.switch_off(0)


def is_mended():
    shards = machines.status()["shards"]
    return shards and all(not shard["problem"] and 0 not in shard["copies"] for shard in shards)


need(until(is_mended, 40), "the first loss was not mended")
say("machine 0 is lost, and every shard has three copies again")

if CONTROL:
    machines.kill_etcd(1)
    machines.switch_off(3)
else:
    machines.switch_off(1)
began = time.time()
time.sleep(2)
if until(lambda: confirmed() == SHARDS, 55):
    finish_timed(False, f"every shard confirmed a write {time.time() - began:.0f} s after the second loss")
say("status:", machines.complaints()[-1])
say("accept no-etcd:", machines.run("accept", "no-etcd", "--yes", timeout=10)[1][:90])
finish_timed(
    True,
    f"{time.time() - began:.0f} s after the second loss, {confirmed()} of {SHARDS} shards confirm a write, "
    f"with 7 of 9 machines and a coordinator running",
)
