"""P45: memory does not keep growing while one disk is stalled.

Trigger: of three nodes with 5 MB of data and `max_memory` of 128 MiB, one's disk hangs. The cluster goes on with the other two disks.
Now and then a worker is a little late: here one pauses for 0.2 s every second. The memory of the node with the hung disk then grows by
most of what the whole cluster writes, with no bound.

`--control` leaves the disk alone. `--no-mirrors` hangs it with `mirrors = false`, and memory then levels off too.
"""

import signal
import time

from rig.case import CONTROL, finish_timed, no_scene, say, sys
from rig.client import fast
from rig.disks import fleet_on_disks
from rig.loads import Overwrites, load_keys
from rig.processes import signal_all

fleet, disks = fleet_on_disks(3, 100, {"max_memory": "128MiB", "mirrors": "--no-mirrors" not in sys.argv}, shards=6, copies=2)
load_keys(fast(), 1000, 5000)
load = Overwrites(fast(), 1000, 5000, 12e6)
time.sleep(2)
if not CONTROL:
    disks[2].freeze()

seen = []
for turn in range(70):
    late = fleet.pids(1 + turn % 2, "worker")
    signal_all(late, signal.SIGSTOP)
    time.sleep(0.2)
    signal_all(late, signal.SIGCONT)
    time.sleep(1)
    seen.append((fleet.workers_mib(2), load.written_bytes >> 20))
    if turn % 10 == 9:
        say(f"node 2 takes {seen[-1][0]} MiB, after {seen[-1][1]} MiB of writes")
(early, written_early), (last, written) = seen[29], seen[-1]  # by then every window is full
if written - written_early < 300:
    no_scene("this machine cannot carry the load")
finish_timed(
    last - early > 150, f"node 2 took {early} MiB after {written_early} MiB of overwrites, and {last} MiB after {written}, for 5 MB of data"
)
