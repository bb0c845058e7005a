"""Guards against this: `restore --follow`, run again after its standby was promoted, loads the old cut into the live cluster if that has no keys just then.

Promise: 1 and 7. A pop that the durable port answered is for ever. docs/archive.md says to keep that command running, and
"If that command ends ... run it again", which a service manager does after the promotion too.

Trigger: a queue is switched over, its jobs are all taken on the new cluster, and the follower is started again.

With --control it is not started again.
"""

from rig.archives import ARCHIVE, archiving, beside, catches_up, follow
from rig.case import CONTROL, finish, need, say
from rig.cluster import Fleet

old, new = archiving(Fleet("old", 1, shards=4, archive=ARCHIVE).start()), beside("standby")
need(old.client()("RPUSH", "payouts", "ann", "bob") == 2 and catches_up(old), "the jobs were not archived")
follower = follow(new)
need(old.run("switchover", "--to", new.config)[0] == 0 and follower.wait(30) == 0, "the switchover failed")
need(new.client()("LPOP", "payouts", 2) == [b"ann", b"bob"], "the jobs were not taken")
if not CONTROL:
    say(new.run("restore", ARCHIVE, "--follow", timeout=30))
jobs = new.client()("LRANGE", "payouts", 0, -1)
finish(jobs != [], f"after both jobs were taken on the durable port, the queue holds {jobs}")
