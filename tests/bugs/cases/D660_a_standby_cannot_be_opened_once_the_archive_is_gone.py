# Expected to fail: open bug D660.
"""A standby that has all the data cannot be opened, or even backed up, if the archive is lost with the old cluster.

Promise: docs/archive.md, a standby "such as in another region", and "To fail over, stop the old cluster if you can, and run
`tidemark promote`". A region that fails takes its bucket with it. The manual names no way out, and does not say where to keep the archive.

Trigger: the old cluster is killed, and its archive goes too. The case tries `promote`, also with the flag that `switchover` has for this.

With --control the archive stays.
"""

import shutil

from rig.archives import ARCHIVE, archiving, beside, catches_up, follow
from rig.case import CONTROL, TMP, finish, need, say
from rig.cluster import Fleet

old, new = archiving(Fleet("old", 1, shards=4, archive=ARCHIVE).start()), beside("standby")
need(old.client()("SET", "gold:ann", 100) == "OK" and catches_up(old), "the gold was not archived")
follow(new)
need(catches_up(old), "the archive stands still")
old.kill()
if not CONTROL:
    shutil.rmtree(ARCHIVE)
for command in [["promote"], ["promote", "--archive-is-lost"], ["promote", "--archive-is-lost", "--yes"], ["backup", f"{TMP}/rescued"]]:
    code, said = new.run(*command, timeout=40)
    say(*command, "->", code, said.splitlines()[:1])
    if code == 0:
        break
gold = new.client()("GET", "gold:ann")
finish(gold != b"100", f"the standby, whose status counts {new.run('status')[1].splitlines()[1].split(',')[0]}, answers {gold!r}")
