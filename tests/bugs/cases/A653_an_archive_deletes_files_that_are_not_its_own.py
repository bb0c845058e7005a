"""Guards against this: pruning deletes every file in `data/NUMBER/` under the archive's URL, whoever wrote it. Here that is a finished backup.

Promise: "A URL holds one history", and a URL that holds something else is refused. A backup that has succeeded can be restored.

Trigger: the archive is given a shared directory, or a bucket with no prefix, that already has a folder such as `data/20270110`.

With --control the folder's name is `monday`. The case holds if the URL is refused.
"""

import os
import time

from rig.archives import ARCHIVE, archive_of
from rig.case import CONTROL, finish, need, say, until
from rig.cluster import Fleet
from rig.processes import tool

backup = f"{ARCHIVE}/data/{'monday' if CONTROL else 20270110}"
os.makedirs(backup)
fleet = Fleet("cluster", 1, shards=4).start()
need(fleet.healthy() and fleet.client()("SET", "gold", 1) == "OK" and fleet.run("backup", backup)[0] == 0, "the backup failed")
fleet.stop()
fleet.settings.update(archive=ARCHIVE, archive_keep="4s")
need(fleet.start().healthy(), "the cluster did not start again")
until(lambda: not os.path.exists(f"{ARCHIVE}/index/000000000/000000000001") and archive_of(fleet).get("cut"), 20)
time.sleep(2)
say(archive_of(fleet))
status, output = tool("restore", backup, "--check")
finish(status != 0, f"the backup: {output}")
