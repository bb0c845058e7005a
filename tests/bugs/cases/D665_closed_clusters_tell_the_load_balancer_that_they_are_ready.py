# Expected to fail: open bug D665.
"""`/ready` is 200 on a standby, and on a cluster that a standby has replaced for good, though both fail every command.

Promise: P64. monitoring.md says that `/ready` is 200 while "this node serves its shards", and to use it "for a load balancer".
A balancer that lists both clusters sends half of its clients to the closed one, before a switchover and after it.

Trigger: a standby follows, and is switched to. Each time, the closed cluster is probed and read.

With --control the open cluster is.
"""

import time

from rig.archives import ARCHIVE, archiving, beside, follow
from rig.case import CONTROL, finish, need, say
from rig.client import address, http, is_refused
from rig.cluster import Fleet


def misleads(fleet: Fleet) -> bool:
    reply, status = fleet.client()("GET", "gold"), http(f"http://{address(0)}:{fleet.settings['port'] + 2}/ready")[0]
    say(f"/ready gives {status}, and GET gives {reply!r}")
    return status == 200 and is_refused(reply)


old, new = archiving(Fleet("old", 1, shards=4, archive=ARCHIVE).start()), beside("standby")
follow(new)
before = misleads(old if CONTROL else new)
need(old.run("switchover", "--to", new.config)[0] == 0, "the switchover failed")
time.sleep(5)
after = misleads(new if CONTROL else old)
finish(before or after, f"a node that serves nothing is ready: before the switchover {before}, and after it {after}")
