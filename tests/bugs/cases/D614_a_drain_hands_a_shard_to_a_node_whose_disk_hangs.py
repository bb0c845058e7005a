# Expected to fail: open bug D614.
"""A drain hands a shard to a node whose disk hangs, so it answers nothing for four seconds, though sound nodes have its copies.

Promise: of a shard's three copies "any two suffice, so one slow disk delays nothing" (design, The parts), and a move takes a moment.

Trigger: four nodes whose shards are only read. Node 1's disk hangs, which alone costs nothing. Eight seconds later `status` still says
`healthy`, although the leader has dropped node 1 as a witness for it. The operator drains node 2.

--control hangs no disk.
"""

import time

from rig.case import CONTROL, finish_timed, in_background, need, say
from rig.client import durable, fast, is_refused
from rig.cluster import settle
from rig.disks import fleet_on_disks
from rig.loads import load_keys
from rig.slots import keys_by_shard

SHARDS = 8
fleet, disks = fleet_on_disks(4, 300, shards=SHARDS)
load_keys(fast(0), 1000, 1000)
time.sleep(3)
settle(fleet)
waits, errors = [0.0], []


def read(key: str) -> None:
    client, answered_at = durable(0), time.time()
    while True:
        if is_refused(reply := client("GET", key)):
            errors.append(reply.split()[0])
        else:
            waits.append(time.time() - answered_at)
            answered_at = time.time()
        time.sleep(0.02)


for key in keys_by_shard(SHARDS):
    in_background(lambda key=key: read(key))
if not CONTROL:
    disks[1].freeze()
time.sleep(8)
need(not errors, f"the hung disk alone gave {errors}")
say("healthy:", fleet.healthy(0))
say(fleet.run("drain", 2, timeout=12))
finish_timed(errors, f"in the drain, a shard answered no read for {max(waits):.1f} s, with errors {errors}")
