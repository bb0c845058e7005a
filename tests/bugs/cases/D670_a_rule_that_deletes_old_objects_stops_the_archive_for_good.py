# Expected to fail: open bug D670.
"""A store that deletes objects far older than `archive_keep`, as a bucket's lifecycle rule does, stops the archive for good.

Promise: a cluster "can be restored to any time within `archive_keep`". All that a restore reads is younger than twice that.
The manual says of no object that it must stay. Only a new URL helps, which ends every standby and reader of changes.

Trigger: with `archive_keep` 4 s, every file that is over 25 s old is deleted. Then the cluster is restarted.

With --control nothing is deleted.
"""

import os
import time
from glob import glob

from rig.archives import ARCHIVE, archive_of, archiving, catches_up
from rig.case import CONTROL, finish, need, say
from rig.cluster import Fleet

fleet = archiving(Fleet("fleet", 1, shards=4, archive=ARCHIVE, archive_keep="4s").start())
need(fleet.client()("SET", "gold", 100) == "OK", "the write failed")
time.sleep(25)
for entry in [] if CONTROL else glob(f"{ARCHIVE}/**", recursive=True):
    try:
        if os.path.isfile(entry) and os.path.getmtime(entry) < time.time() - 25:
            os.remove(entry)
            say("deleted", os.path.relpath(entry, ARCHIVE))
    except FileNotFoundError:
        pass  # It has just been pruned.
fleet.stop()
need(fleet.start().healthy(), "the cluster did not start again")
finish(not catches_up(fleet, 20), f"the archive: {archive_of(fleet)}")
