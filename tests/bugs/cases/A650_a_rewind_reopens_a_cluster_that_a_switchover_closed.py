"""Guards against this: a rewind to before a switchover opens the old cluster beside its promoted standby, and both confirm writes.

Promise: "the old cluster closes for good" (archive.md), and "only one standby wins". `rewind` lists what is lost, and names no closing,
though its own machine's record shows one.

Trigger: after a switchover the old cluster is rewound to an earlier store, and starts while its archive is not mounted. It is `healthy`.
With `--claim` that store is from before the archive was configured. The cluster then begins a second archive on the bare mount point,
and `status` has no warning.

--control starts it in the same way with no rewind.
"""

import os
import sys

from rig.archives import ARCHIVE, archiving, beside, catches_up, follow
from rig.case import CONTROL, TMP, finish, need
from rig.client import settled
from rig.cluster import Fleet
from rig.disks import copy, put_back

old = Fleet("old", 1, shards=3, archive=None if "--claim" in sys.argv else ARCHIVE).start()
STORE = f"{old.dir}/0/coordinator"
need(old.healthy() and old.client()("SET", "gold", 1) == "OK" and ("--claim" in sys.argv or catches_up(old)), "the cluster did not start")
old.stop()
copy(STORE, f"{TMP}/earlier")
old.settings["archive"] = ARCHIVE
archiving(old.start())
standby = beside("standby")
follow(standby)
need(catches_up(old) and old.run("switchover", "--to", standby.config)[0] == 0, "the switchover failed")
old.stop()

words = ""
if not CONTROL:
    put_back(f"{TMP}/earlier", STORE)
    words = old.run("rewind", "--yes")[1]
os.rename(ARCHIVE, ARCHIVE + "-unmounted")
os.mkdir(ARCHIVE)
old.start()
replies = [settled(0, "DEBIT", "gold", 1, seconds=10), standby.client()("DEBIT", "gold", 1)]
is_told = any(word in words for word in ("standby", "switchover", "closed"))
finish(replies == [0, 0] and not is_told, f"one coin is spent at both clusters, which answer {replies}. The old one says {old.complaints()}")
