"""A restore that takes over from an interrupted one leaves the first backup's loaded scripts in the cluster.

Promise: "A rerun, with any backup, first deletes what it wrote". P60, all or nothing.

Trigger: a restore is interrupted, and is run again with another backup.

With --control there is no first restore.
"""

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.client import PORT
from rig.cluster import Fleet
from rig.processes import spawn

source = Fleet("source", 1, shards=32, port=PORT + 1000).start()
need(source.healthy(), "the cluster did not start")
client = source.client()
client("SET", "gold", 1)
need(source.run("backup", f"{TMP}/monday")[0] == 0, "the backup failed")
sha = client("SCRIPT", "LOAD", "return 1")
for n in range(64):
    client("SET", f"large:{n}", "x" * 2_000_000)
need(source.run("backup", f"{TMP}/tuesday")[0] == 0, "the backup failed")
source.kill()

fleet = Fleet("cluster", 1, shards=2).start()
need(fleet.healthy(), "the cluster did not start")
if not CONTROL:
    first = spawn([BIN, "restore", f"{TMP}/tuesday", "--config", fleet.config])
    until(lambda: sum(shard.get("memory_bytes", 0) for shard in fleet.status()["shards"]) > 20e6, 30, 0.01)
    first.kill()
    first.wait()
    need("closed to clients" in str(fleet.complaints()), "the first restore was not interrupted in time")
need(fleet.run("restore", f"{TMP}/monday")[0] == 0, "the restore failed")
reply = fleet.client()("EVALSHA", sha, 1, "gold")
finish(reply == 1, f"a script that only the abandoned backup has gives {reply!r}")
