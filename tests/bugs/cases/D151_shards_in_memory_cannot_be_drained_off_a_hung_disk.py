"""Promise: the action that the guide gives for `TidemarkDiskStalled`, "drain its node", mends it. P53: `drain` returns once the node holds
nothing.

Trigger: with one copy, one node's disk hangs under writes. Its shards are evicted after four seconds, and stay whole in the worker's
memory. But `drain` never moves them, and they cannot be read or backed up. If the disk never answers again, there is no way to save
them. A disk that fails every call with an error is drained in under a second.

`--control` has the disk fail with errors instead.
"""

import time

from rig.case import CONTROL, finish_timed, forbid, say
from rig.client import fast
from rig.disks import fleet_on_disks
from rig.loads import Overwrites, load_keys

fleet, disks = fleet_on_disks(3, 64, shards=12, copies=1)
load_keys(fast(), 1000, 500)
loads = [Overwrites(fast(), 1000, 500, 25e3) for _ in range(6)]
time.sleep(1)
if CONTROL:
    disks[2].cut_power()
else:
    disks[2].freeze()
time.sleep(8)
say("status:", [line[:110] for line in fleet.complaints()[:1]])

code, words = fleet.run("drain", 2, timeout=40)
replies = fast().many([("GET", f"key:{n}") for n in range(1000)])
readable = sum(isinstance(reply, bytes) for reply in replies)
forbid(None in replies, f"{replies.count(None)} committed keys are gone")
finish_timed(code != 0 or readable < 1000, f"drain: {words}; {readable} of 1000 keys can be read; status: {fleet.complaints()[:1]}")
