# Expected to fail: open bug D926.
"""Once an archive's disk is full nothing is ever deleted from it, even after `archive_keep` has been lowered, so it stays stopped.

Promise: the archive reaches back `archive_keep` (docs/configuration.md), and is normally two seconds behind. docs/monitoring.md says to mend a full one.

Trigger: writes fill the archive's disk. The operator restarts with an `archive_keep` of 4 s, which leaves most of the archive too old.

With --control that restart comes just before the disk is full.
"""

import os
import time

from rig.archives import ARCHIVE, archive_of, archiving, catches_up
from rig.case import CONTROL, finish_timed, need, say
from rig.cluster import Fleet
from rig.processes import sh

os.mkdir(ARCHIVE)
sh(f"mount -t tmpfs -o size=100m tmpfs {ARCHIVE}")
fleet = Fleet("cluster", 1, shards=4, archive=ARCHIVE, archive_keep="60s").start()
client = archiving(fleet).client()


def free_mib() -> int:
    return os.statvfs(ARCHIVE).f_bavail * os.statvfs(ARCHIVE).f_frsize >> 20


for _ in range(400):
    if free_mib() < 45 if CONTROL else archive_of(fleet).get("problem"):
        break
    client.many([("SET", f"key:{n}", os.urandom(20_000)) for n in range(50)])
    time.sleep(0.1)
say(f"{free_mib()} MiB are free: {archive_of(fleet)}")
need(CONTROL or "space" in archive_of(fleet)["problem"], "the disk did not fill")
fleet.stop()
fleet.settings["archive_keep"] = "4s"
need(fleet.start().healthy(), "the cluster did not start again")
time.sleep(5)
say(sh(f"cd {ARCHIVE}; ls index/*; du -m data/*"), fleet.log("past", "gap"))
finish_timed(not catches_up(fleet, 20), f"{free_mib()} of 100 MiB are free, for 1 MiB of data and 4 s: {archive_of(fleet)}")
