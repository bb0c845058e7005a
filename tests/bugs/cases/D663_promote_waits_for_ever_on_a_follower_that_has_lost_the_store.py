"""Guards against this: `promote` waits for ever, and says nothing, if the follower lives but can no longer read the archive.

Promise: docs/archive.md, "To fail over ... run `tidemark promote`. If no `--follow` is running, it takes as long as a restore."

Trigger: the follower's machine loses its mount of the archive. Then the source dies, and `promote` is run where the archive is mounted.

With --control that follower is killed first.
"""

from pathlib import Path

from rig.archives import ARCHIVE, archiving, beside, catches_up
from rig.case import BIN, CONTROL, TMP, finish_timed, need, until
from rig.cluster import Fleet
from rig.processes import sh, spawn

old, new = archiving(Fleet("old", 1, shards=4, archive=ARCHIVE).start()), beside("standby")
follower = spawn(["unshare", "--mount", BIN, "restore", ARCHIVE, "--follow", "--config", new.config], f"{TMP}/follower.out")
need(until(lambda: "following" in Path(f"{TMP}/follower.out").read_text(), 30), "the standby does not follow")
sh(f"nsenter --target {follower.pid} --mount mount -t tmpfs tmpfs {ARCHIVE}")
need(old.client()("SET", "gold", 1) == "OK" and catches_up(old), "the write was not archived")
old.kill()
if CONTROL:
    follower.kill()
status, output = new.run("promote", timeout=40)
finish_timed(status is None, f"promote: {output}")
