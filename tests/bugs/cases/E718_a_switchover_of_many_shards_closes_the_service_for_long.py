"""Guards against this: a switchover keeps both clusters closed for a time that grows with the square of a worker's shards: 18 s for 4,096, and minutes for 8,192.

Promise: docs/archive.md gives a switchover as the way "to change the number of shards", which may be up to 16,384. Clients time out after 3 s.

Trigger: the old cluster has 4,096 shards on one worker, and no load.

With --control it has 1,024.
"""

import time

from rig.archives import ARCHIVE, archiving, beside, follow
from rig.case import CONTROL, finish_timed, need
from rig.cluster import Fleet

old, new = archiving(Fleet("old", 1, shards=1024 if CONTROL else 4096, archive=ARCHIVE).start()), beside("standby")
follow(new)
began = time.time()
status, output = old.run("switchover", "--to", new.config, timeout=300)
need(status == 0, f"the switchover failed: {output}")
finish_timed(time.time() - began > 6, f"it took {time.time() - began:.1f} s")
