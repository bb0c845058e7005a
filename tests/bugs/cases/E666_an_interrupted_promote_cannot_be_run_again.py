"""Guards against this: a `promote` that is interrupted while it loads the last cut refuses to be run again, and both clusters stay closed.

Promise: docs/archive.md, of `tidemark promote --config STANDBY`: "If it is interrupted, run it again."

Trigger: the follower has died, so `promote` loads the cut itself. It is killed partway, and the same command is repeated.

With --control it is not killed.
"""

import os

from rig.archives import ARCHIVE, archiving, beside, catches_up, follow
from rig.case import BIN, CONTROL, finish, need, until
from rig.cluster import Fleet
from rig.processes import spawn

old, new = archiving(Fleet("old", 1, shards=32, archive=ARCHIVE).start()), beside("standby")
client = old.client()
for n in range(100):
    client("SET", f"large:{n}", os.urandom(2_000_000))
need(catches_up(old), "the writes were not archived")
follow(new).kill()
old.kill()


def megabytes() -> float:
    return sum(shard.get("memory_bytes", 0) for shard in new.status()["shards"]) / 1e6


if not CONTROL:
    need(until(lambda: megabytes() > 190, 10), "the standby is not full")
    first = spawn([BIN, "promote", "--config", new.config])
    need(until(lambda: megabytes() < 150, 30, 0.005), "the first promote did not begin to load")
    first.kill()
    need(first.wait() != 0 and "closed to clients" in str(new.complaints()), "it was not interrupted in time")
status, output = new.run("promote")
finish(status != 0, f"promote says: {output}")
