"""Promise: "With two copies, one slow disk delays nothing." Three times the data plus 32 MiB a worker is enough disk.
P57: with a spare node, a slow disk is replaced after ten seconds.

Trigger: three nodes hold 100 MB on disks of the size that the guide asks for, and take 20 MB/s of overwrites. One disk, not the
coordinator's, slows to 4 MB/s, as a cloud volume does when its burst credit ends. Within half a minute the two sound disks are full
of log, and every write of the cluster times out. `status` says "delete some keys", and does not name the slow node.
With `--spare` there are five nodes, and the same happens to the shards of the two fullest disks.

`--control` leaves every disk fast.
"""

import time

from rig.case import CONTROL, finish_timed, no_scene, say, sys
from rig.client import durable, fast
from rig.disks import fleet_on_disks
from rig.loads import Overwrites, Probe, load_keys

KEYS, VALUE_BYTES = 10_000, 10_000
nodes, shards, disk_mib = (5, 40, 260) if "--spare" in sys.argv else (3, 24, 380)
fleet, disks = fleet_on_disks(nodes, disk_mib, shards=shards, copies=2)
load_keys(fast(), KEYS, VALUE_BYTES)
load, probe = Overwrites(fast(), KEYS, VALUE_BYTES, 20e6), Probe(durable(0))
time.sleep(10)
if load.errors or probe.errors or load.written_bytes < 120e6:
    no_scene("this machine cannot carry the load even with sound disks")

if not CONTROL:
    disks[-1].limit(bytes_per_s=4e6)
began, fullest = time.time(), 0
while time.time() - began < 70 and len(probe.errors) < 4:
    before = load.written_bytes
    time.sleep(5)
    used = [disk.used_mib() for disk in disks]
    fullest = max(fullest, *used[:-1])
    say(f"{(load.written_bytes - before) / 5e6:4.1f} MB/s; MiB on the disks: {used}; failed writes: {len(load.errors) + len(probe.errors)}")
failed = load.errors + probe.errors
finish_timed(
    bool(failed),
    f"in {time.time() - began:.0f} s, {len(failed)} writes timed out, and a sound disk reached {fullest} MiB; status: "
    f"{fleet.complaints()[:2]}",
)
