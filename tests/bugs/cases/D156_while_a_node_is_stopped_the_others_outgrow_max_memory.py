"""P45, and the guide's sizing: with three nodes, a machine needs room for 50% more data when another is lost.

Trigger: three nodes with the default 128 shards hold 25 MB, under a `max_memory` of 128 MiB. One is stopped cleanly, as for a restart.
The other two then keep all that is written in memory, up to 32 MiB a shard, which is 2 GiB each. Mirrors are off, to leave out their
part.

`--control` stops no node.
"""

import time

from rig.case import CONTROL, finish_timed, no_scene, until
from rig.client import fast
from rig.cluster import Fleet, settle
from rig.loads import Overwrites, load_keys

fleet = Fleet("cluster", 3, {"max_memory": "128MiB", "mirrors": False}, copies=2)
settle(fleet.start())
load_keys(fast(), 5000, 5000)


def most_mib():
    return max(fleet.workers_mib(node) for node in (0, 1))


load = Overwrites(fast(), 5000, 5000, 30e6)
time.sleep(10)
before = most_mib()
if not CONTROL:
    fleet.stop(2)
start = load.written_bytes
if not until(lambda: load.written_bytes - start > 1200e6, 90):
    no_scene("this machine cannot carry the load")
after = most_mib()
finish_timed(
    after > 1.5 * before + 256, f"a node took {before} MiB at first, and {after} MiB after 1.2 GB of overwrites, for 25 MB of data"
)
