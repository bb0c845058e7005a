"""Promise: "With two copies, one slow disk delays nothing."

Trigger: of three nodes, one's disk hangs. It is not the coordinator's. After about a thousand commits of any one shard, every write on
the durable port, and every wait, takes 50 ms instead of one or two, on all shards, for minutes.

`--control` leaves the disk alone.
"""

import time

from rig.case import CONTROL, finish_timed, no_scene, say
from rig.client import durable
from rig.disks import fleet_on_disks


def median_ms(client, seconds):
    times, end = [], time.time() + seconds
    while (began := time.time()) < end:
        assert isinstance(client("INCR", "gold"), int)
        times.append(time.time() - began)
    return sorted(times)[len(times) // 2] * 1000


fleet, disks = fleet_on_disks(3, 64, shards=12, copies=2)
client = durable(0)
before = median_ms(client, 4)
if before > 8:
    no_scene(f"this machine takes {before:.1f} ms even with sound disks")
if not CONTROL:
    disks[2].freeze()
for _ in range(6):
    after = median_ms(client, 5)
    say(f"{after:.1f} ms")
limit = max(25, 4 * before)
finish_timed(after > limit, f"a durable write took {before:.1f} ms at first, and {after:.1f} ms half a minute later")
