# Expected to fail: open bug A928.
"""A cluster whose standby has been promoted opens on another URL, if its node has no memo of the first.

Promise: the contract, "No restart or rewind opens it again".

Trigger: the node's memo is missing, as when its archiver had yet to be answered or the write failed. The case deletes it.

With --control the memo stays.
"""

from pathlib import Path

from rig.archives import ARCHIVE, archiving, beside, follow
from rig.case import CONTROL, finish, need, until
from rig.client import call
from rig.cluster import Fleet

old, new = archiving(Fleet("old", 1, shards=2, archive=ARCHIVE).start()), beside("standby")
follow(new)
old.stop()
need(new.run("promote", "--yes")[0] == 0, "the standby was not promoted")
memos = list(Path(old.dir).rglob("archived"))
need(len(memos) == 1, f"the memos are {memos}")
if not CONTROL:
    memos[0].unlink()
old.settings["archive"] = ARCHIVE + "-new"
old.start()
has_opened = until(lambda: isinstance(call(0, "INCR", "purchases"), int), 10)
finish(has_opened, f"after the promotion, the old cluster confirmed a write: {has_opened}")
