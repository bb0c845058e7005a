# Expected to fail: open bug D664.
"""After a switchover the old cluster keeps its blocked consumers and subscribers, in silence and for good, so they never find the new one.

Promise: a blocking pop ends at its timeout unless an outage delays it, and an outage ends. A subscriber that misses messages is
disconnected. This cluster knows that it is "closed to clients for good". Valkey ends blocked commands when it stops being the master.

Trigger: a consumer in `BLPOP jobs 12` and a subscriber wait through a switchover. Moving a name or a balancer moves only new connections.

With --control the old cluster is also stopped, which the manual does not ask for.
"""

import select
import time

from rig.archives import ARCHIVE, archiving, beside, follow
from rig.case import CONTROL, finish_timed, need
from rig.cluster import Fleet

old, new = archiving(Fleet("old", 1, shards=4, archive=ARCHIVE).start()), beside("standby")
follow(new)
clients = {"the consumer": old.client(), "the subscriber": old.client()}
need(clients["the subscriber"]("SUBSCRIBE", "news")[0] == b"subscribe", "it could not subscribe")
clients["the consumer"].send(("BLPOP", "jobs", 12))
need(old.run("switchover", "--to", new.config)[0] == 0, "the switchover failed")
if CONTROL:
    old.stop()
end = time.time() + 30
silent = [name for name, it in clients.items() if not select.select([it.socket], [], [], max(0, end - time.time()))[0]]
finish_timed(silent, f"30 s after the switchover, these have had no reply, no error and no close: {silent}")
