"""Guards against this: at the cookbook's rollover of a season, `changes` takes ten times the board's memory, so a reader with less dies at that cut each time.

Promise: docs/archive.md says only that "the command loads the shard into its memory at its first rename".

Trigger: a board of 2,000,000 players is renamed, and the peak memory of `changes` is compared with the shard's.

With --control a small key of that shard is renamed, which loads the shard too.
"""

import os
import subprocess

from rig.archives import ARCHIVE, archiving, catches_up, cut_of
from rig.case import BIN, CONTROL, finish, need
from rig.cluster import Fleet

fleet = archiving(Fleet("fleet", 1, shards=1, archive=ARCHIVE).start())
client = fleet.client()
for first in range(0, 2_000_000, 20_000):
    need(client("ZADD", "{season}board", *(word for n in range(first, first + 20_000) for word in (n, f"player:{n}"))) == 20_000, "no board")
need(client("SET", "{season}small", 1) == "OK" and catches_up(fleet), "the board was not archived")
before, shard_mib = cut_of(fleet), client("MEMORY", "USAGE", "{season}board") >> 20
need(client("RENAME", "{season}small" if CONTROL else "{season}board", "{season}board:1") == "OK" and catches_up(fleet), "no rename")
_, status, usage = os.wait4(subprocess.Popen([BIN, "changes", ARCHIVE, "--after", str(before)], stdout=subprocess.DEVNULL).pid, 0)
need(status == 0, "changes failed")
peak_mib = usage.ru_maxrss >> 10
finish(peak_mib > 6 * shard_mib, f"for a shard of {shard_mib} MiB, changes took {peak_mib} MiB")
