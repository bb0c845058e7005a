"""`import` of a Redis Cluster fails every time, if reading one master takes longer than the source's `timeout` for idle clients.

Promise: "It copies one server or every master of a cluster".

Trigger: plain use, with `timeout` set at the source, and enough keys. Here it is 1 s, with 150,000 keys on the first master. The usual
60 to 300 s take that many times more keys.

With --control the source has no timeout.
"""

import re
import time
from pathlib import Path

from rig.case import BIN, CONTROL, TMP, finish_timed, need
from rig.client import Client
from rig.cluster import Fleet
from rig.processes import spawn
from rig.servers import redis_cluster
from rig.slots import key_on

PORTS = [7000, 7001, 7002]
STUCK_S = 120
MAX_PAGES = 600  # Two passes take about 300.
OUTPUT = f"{TMP}/import.out"
masters = redis_cluster(PORTS)
for index, master in enumerate(masters):
    master(
        "EVAL", "for i = 1, ARGV[1] do redis.call('SET', '{' .. KEYS[1] .. '}' .. i, i) end", 1, key_on(index, 3), 10 if index else 150_000
    )
if not CONTROL:
    for master in masters:
        master("CONFIG", "SET", "timeout", 1)

fleet = Fleet("cluster", 1, shards=4).start()
need(fleet.healthy(), "the cluster did not start")


def failure_of_import() -> str | None:
    """It may take as long as this machine needs, so long as it keeps reading the source."""
    Path(OUTPUT).write_text("")
    first = calls("scan")
    run = spawn([BIN, "import", f"redis://127.0.0.1:{PORTS[0]}", "--overwrite", "--config", fleet.config], OUTPUT)
    seen, moved_at = 0, time.monotonic()
    while run.poll() is None:
        time.sleep(0.2)
        if calls("scan") > first + MAX_PAGES:
            return "it keeps reading the same keys"
        if (work := calls("scan|exists|type")) != seen:
            seen, moved_at = work, time.monotonic()
        elif time.monotonic() - moved_at > STUCK_S:
            return f"it read no further keys for {STUCK_S} s"
    return Path(OUTPUT).read_text().splitlines()[-1] if run.returncode else None


def calls(commands: str) -> int:
    counts = (re.findall(rf"cmdstat_(?:{commands}):calls=(\d+)", Client(port)("INFO", "commandstats").decode()) for port in PORTS)
    return sum(int(count) for found in counts for count in found)


for number in 1, 2, 3:
    if failure := failure_of_import():
        finish_timed(True, f"import {number} of 3 failed: {failure}")
finish_timed(False, "3 of 3 imports succeeded")
