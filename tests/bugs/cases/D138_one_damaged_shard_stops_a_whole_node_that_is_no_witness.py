"""With one copy, one damaged shard takes all of a node's sound shards out of service, if that node is not a witness.

Promise: recovery.md, "A damaged shard, with one copy": "The disk's sound shards go on serving."

Trigger: ten machines, so that one is not among the nine witnesses. One shard commits until the node is stopped cleanly, that shard's
directory is lost, and it is started on its own, newest disk. With --control the same is done to a witness.
"""

import shutil
import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import DURABLE, Client, address, count_kept
from rig.machines import Machines
from rig.slots import keys_by_shard

NODES, SHARDS = 10, 30
WITNESS, NO_WITNESS = 1, 8  # Of ten founders, `in_turn` (coordinator/witnesses) puts node 8 last.
machines = Machines(NODES, members=(), shards=SHARDS, copies=1).start()
need(machines.healthy(60), "the cluster did not start")
keys = keys_by_shard(SHARDS)
need(Client(DURABLE, address(0)).many([("SET", key, 1) for key in keys]) == ["OK"] * SHARDS, "the cluster took no writes")
time.sleep(1)
node = WITNESS if CONTROL else NO_WITNESS
need(not machines.log("witnesses of the store are now"), "the witnesses changed")
damaged, *sound = [shard["id"] for shard in machines.status()["shards"] if shard["node"] == node]
writer = Client(DURABLE, address(0))
for _ in range(200):
    need(writer.many([("SET", keys[damaged], 1)]) == ["OK"], "the shard took no write")
machines.stop(node)
shutil.rmtree(f"{machines.dir}/{node}/node-{node}/shard-{damaged}")
machines.start(node)


def serving():
    return count_kept(Client(DURABLE, address(0)).many([("GET", keys[shard]) for shard in sound]), b"1")


if not until(lambda: serving() == len(sound), 25):
    say("status of a sound shard:", machines.status()["shards"][sound[0]]["problem"])
count = serving()
finish_timed(count < len(sound), f"node {node} lost only shard {damaged}, and {count} of its {len(sound)} sound shards serve")
