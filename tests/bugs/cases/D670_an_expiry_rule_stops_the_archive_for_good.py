# Expected to fail: open bug D670.
"""A bucket's rule that expires objects far older than `archive_keep` deletes the object `cluster`, which is written once. The archive then stops for good.

Promise: a cluster "can be restored to any time within `archive_keep`". No page says that any object must outlive that.

Trigger: `archive_keep` is 4 s, and whatever is 25 s old is deleted. That stands for a day, and a rule of a week. `cluster` is all that it ever deletes.

With --control the rule spares that one object.
"""

import datetime
import re
import time

from rig.archives import archive_of, archiving, catches_up
from rig.case import CONTROL, finish_timed, say
from rig.cluster import Fleet
from rig.s3 import URL, request, start_minio

start_minio()
fleet, expired, end = archiving(Fleet("source", 1, shards=4, archive=URL, archive_keep="4s").start()), [], time.time() + 35
client = fleet.client()
while time.time() < end:
    client("INCR", "sales")
    for key, written in re.findall(r"<Key>(.*?)</Key><LastModified>(.*?)<", request("GET", "/game?list-type=2")[2].decode()):
        if datetime.datetime.fromisoformat(written).timestamp() < time.time() - 25 and not (CONTROL and key == "eu/cluster") and len(expired) < 1:
            request("DELETE", f"/game/{key}")
            expired.append(key)
    time.sleep(0.5)
say(f"the rule deleted {expired}")
fleet.stop()
fleet.start().healthy()
finish_timed(not catches_up(fleet, 20), f"after a restart too: {archive_of(fleet)}")
