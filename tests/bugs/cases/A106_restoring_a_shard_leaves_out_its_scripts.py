"""`restore --shards` does not give a lost shard its loaded scripts, though the backup and every other shard have them.
If that was shard 0, every later backup then restores with no scripts at all.

Promise: P77, "A loaded script or library outlives restarts, rollbacks and FLUSHALL, and is in backups". The manual tells clients with
tokens, and native clients, to rely on `SCRIPT LOAD` and `EVALSHA`.

Trigger: the steps under "A shard that is lost for good", in a cluster that has a loaded script. No race is needed.

With --control the shard is not lost first, so it keeps the scripts that it has.
"""

from rig.case import CONTROL, TMP, finish, need
from rig.client import PORT, answered
from rig.cluster import Fleet
from rig.slots import key_on

SHARDS = 4
fleet = Fleet("cluster", 3, shards=SHARDS).start()
need(fleet.healthy(), "the cluster did not start")
client, keys = fleet.client(), [key_on(shard, SHARDS) for shard in range(SHARDS)]
sha = client("SCRIPT", "LOAD", "return 7")


def run_everywhere(fleet):
    return [str(it).split()[0] for it in answered(fleet.client().many([["EVALSHA", sha, 1, key] for key in keys]))]


need(client.many([["SET", key, "x" * 3_000_000] for key in keys]) == ["OK"] * SHARDS, "the writes failed")
need(run_everywhere(fleet) == ["7"] * SHARDS, "the script was not loaded")
need(fleet.run("backup", f"{TMP}/monday")[0] == 0, "the backup failed")

if not CONTROL:
    fleet.lose_shard(0)
code, output = fleet.run("restore", f"{TMP}/monday", "--shards", 0, "--yes")
need(code == 0 and fleet.healthy(), f"the shard was not restored: {output}")
here = run_everywhere(fleet)

need(fleet.run("backup", f"{TMP}/tuesday")[0] == 0, "the second backup failed")
other = Fleet("other", 1, shards=SHARDS, port=PORT + 1000).start()
need(other.healthy() and other.run("restore", f"{TMP}/tuesday")[0] == 0, "the second backup was not restored")
there = run_everywhere(other)
finish(
    here + there != ["7"] * 2 * SHARDS,
    f"EVALSHA on each shard gives {here} after `restore --shards 0`, and {there} in a cluster made from the next backup",
)
