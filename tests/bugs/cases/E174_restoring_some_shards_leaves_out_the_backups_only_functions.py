"""P77: a loaded script or library is in backups. P178: `restore --shards` gives lost shards what a backup has.

Trigger: the only backup was taken `--without 3`, and then every shard is lost. `restore --shards 0-3` is refused, so the operator gives
the shards up and restores 0-2. That succeeds and brings the keys back, but no shard gets the backup's functions or scripts.

With `--control` the backup is whole, and all four shards are restored.
"""

import shutil

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import answered
from rig.cluster import Fleet
from rig.loads import library
from rig.slots import key_on

SHARDS = 4
fleet = Fleet("cluster", 3, shards=SHARDS).start()
need(fleet.healthy(), "the cluster did not start")
client, keys = fleet.client(), [key_on(shard, SHARDS) for shard in range(SHARDS)]
need(client("FUNCTION", "LOAD", library("trade")) == b"trade", "the library was not loaded")
sha = client("SCRIPT", "LOAD", "return 7")
need(client.many([["SET", key, "x" * 3_000_000] for key in keys]) == ["OK"] * SHARDS, "the writes failed")
need(fleet.run("backup", f"{TMP}/backup", *([] if CONTROL else ["--without", 3]))[0] == 0, "the backup failed")
fleet.stop()
for node in fleet.nodes:
    for shard in range(SHARDS):
        shutil.rmtree(f"{fleet.data_dir(node)}/shard-{shard}", ignore_errors=True)
fleet.start()
need(until(lambda: sum("No copy has it" in (it.get("problem") or "") for it in fleet.status()["shards"]) == SHARDS, 40), "none is lost")
need(fleet.run("accept", "lost-shards", "--yes")[0] == 0, "the shards were not given up")
code, words = fleet.run("restore", f"{TMP}/backup", "--shards", "0-3" if CONTROL else "0-2", "--yes")
need(code == 0, f"the restore failed: {words}")
replies = answered(fleet.client().many([["STRLEN", keys[0]], ["FCALL", "trade", 1, keys[0]], ["EVALSHA", sha, 1, keys[0]]]))
finish(replies != [3_000_000, b"trade ran", 7], f"the restore succeeded; the key, the function and the script give {replies}")
