"""Promise: if a log falls short of a rewind, "nothing on the nodes has changed: put a newer store back" (P180), and no command deletes
the only copy of anything unasked (P90).

Trigger: four machines, one copy. The store is copied, and a node is then drained while no client writes. The operator rewinds to that
copy, which should lose only the moves. The cluster starts although the drained node has no logs, and calls the moved shards lost.
Putting the newer store back does not help.
In the control a client writes after the drain. The rewind is then refused, and the newer store serves every key.
"""

import os
import time

from rig.case import CONTROL, TMP, finish_timed, forbid, need, say, until
from rig.client import count_kept, durable
from rig.cluster import Fleet, settle
from rig.disks import copy, holds, put_back
from rig.slots import keys_by_shard

keys = keys_by_shard(8)
values = [f"confirmed-on-shard-{shard}".encode() for shard in range(8)]
fleet = Fleet("f", 4, {"lease_ms": 2000}, shards=8, copies=1)
STORE = f"{fleet.dir}/0/coordinator"


def write() -> None:
    need(set(durable(0).many([("SET", *pair) for pair in zip(keys, values)])) == {"OK"}, "a write failed")
    time.sleep(1.5)


def kept() -> int:
    try:
        return sum(count_kept([got], value) for got, value in zip(durable(0).many([("GET", key) for key in keys]), values))
    except OSError:
        return 0


settle(fleet.start())
write()
copy(STORE, f"{TMP}/old")
moved = fleet.shards_on(3)
need(fleet.run("drain", 3)[0] == 0, "the drain failed")
need(until(lambda: not os.path.exists(f"{fleet.data_dir(3)}/shard-{moved[0]}"), 30), "node 3 kept its logs")
if CONTROL:
    write()
fleet.stop()
copy(STORE, f"{TMP}/new")
put_back(f"{TMP}/old", STORE)

elsewhere = [f"{fleet.dir}/{node}" for node in (1, 2, 3)]  # Machine 0 cannot see these disks.
for part in elsewhere:
    os.rename(part, part + "-away")
status, words = fleet.run("rewind", "--yes")
for part in elsewhere:
    os.rename(part + "-away", part)
say(status, words)
fleet.start().healthy(10)
say("after the rewind:", str(fleet.complaints()[:1])[:900])

fleet.stop()
put_back(f"{TMP}/new", STORE)
fleet.start().healthy(15)
count, on_disk = kept(), sum(holds(fleet.dir, value) for value in values)
forbid(count < len(keys) and on_disk < len(keys), f"only {on_disk} of {len(keys)} confirmed keys are on a disk")
finish_timed(
    count < len(keys), f"with the newer store put back, {count} of {len(keys)} confirmed keys can be read, and {on_disk} are on a disk"
)
