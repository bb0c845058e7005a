"""After an interrupted restore has been run again, a confirmed `FUNCTION LOAD` does not reach the shards of a node whose clock was ahead.

Promise: P77, a load "is answered only once committed", and shards differ only after an error. P35, P1 holds whatever the clocks say.

Trigger: a restore of a backup with no functions is interrupted and run again, while a node's clock is ahead of that of shard 0's node. A
library is loaded before shard 0's clock has caught up.

With --control the clock is as wrong, but the restore is not interrupted.
"""

import os
import shutil
import signal
import subprocess

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.client import PORT, answered
from rig.cluster import Fleet
from rig.loads import library
from rig.processes import descendants, spawn
from rig.slots import key_on

need(shutil.which("faketime"), "faketime is not installed")
source = Fleet("source", 1, shards=32, port=PORT + 1000).start()
need(source.healthy(), "the cluster did not start")
client = source.client()
for n in range(64):
    client("SET", f"large:{n}", "x" * 2_000_000)
need(source.run("backup", f"{TMP}/monday")[0] == 0, "the backup failed")
source.kill()

fleet = Fleet("cluster", 2, shards=2).start(0)
fleet.running[1] = spawn(
    ["faketime", "-m", "--exclude-monotonic", "-f", "+2m", BIN, "node", "--config", fleet.config, "--id", 1],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
need(fleet.healthy(), "the cluster did not start")
if not CONTROL:
    first = spawn([BIN, "restore", f"{TMP}/monday", "--config", fleet.config])
    until(lambda: sum(shard.get("memory_bytes", 0) for shard in fleet.status()["shards"]) > 10e6, 30, 0.01)
    first.kill()
    first.wait()
    need("closed to clients" in str(fleet.complaints()), "the first restore was not interrupted in time")
need(fleet.run("restore", f"{TMP}/monday")[0] == 0, "the restore failed")

client = fleet.client(0)
need(client("FUNCTION", "LOAD", library("trade")) == b"trade", "the library was not loaded")
replies = answered(client.many([["FCALL", "trade", 1, key_on(shard, 2)] for shard in range(2)]))
os.kill(descendants(fleet.running[1].pid)[0], signal.SIGTERM)
fleet.running[1].wait(60)  # so that faketime removes its shared memory
finish(replies != [b"trade ran"] * 2, f"after a confirmed load, the function gives {replies} on the two shards")
