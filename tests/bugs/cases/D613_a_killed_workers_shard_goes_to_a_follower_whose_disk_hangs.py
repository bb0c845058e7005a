# Expected to fail: open bug D613.
"""Of a shard's three copies "any two suffice, so one slow disk delays nothing" (design, The parts), and a follower is there to make a
failover quick.

Three nodes with default settings hold 65 MB, so every shard has a follower. Node 1's disk hangs, which alone costs nothing. Five seconds
later, node 2's worker is killed. Both of its shards have two sound copies, one of them on its own disk, so reads must go on within
`op_timeout_ms`. One of them is instead given to its follower on node 1, whose load hangs.

The control has no followers, and the same two faults.
"""

import signal
import time

from rig.case import CONTROL, finish_timed, in_background, need, until
from rig.client import durable, fast, is_refused, monitor
from rig.disks import fleet_on_disks
from rig.loads import load_keys
from rig.processes import signal_all
from rig.slots import keys_by_shard

SHARDS = 6
fleet, disks = fleet_on_disks(3, 500, {"follow_above": 2**40} if CONTROL else None, shards=SHARDS)
load_keys(fast(0), 6500, 10_000)


def followed_bytes() -> float:
    return sum(float(line.split()[-1]) for line in monitor(0, "/metrics")[1].splitlines() if line.startswith("tidemark_worker_followed"))


need(CONTROL or until(lambda: followed_bytes() > 65e6, 20), "not every shard has a follower")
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
disks[1].freeze()
time.sleep(5)
need(not errors, f"the hung disk alone gave {errors}")
signal_all(fleet.pids(2, "worker"), signal.SIGKILL)
time.sleep(7)
finish_timed(errors, f"after the kill, a shard answered no read for {max(waits):.1f} s, with errors {errors}")
