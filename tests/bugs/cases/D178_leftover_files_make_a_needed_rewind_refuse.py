"""Promise: recovery.md: with one copy and two nodes, of which one loses its disk, rewind. "Its shards stay out of service, and the rest
serve." A124's fix broke that.

Trigger: the blackout that takes node 1's disk comes just after shards have moved to it, so node 0 has yet to delete their files.
The coordinator then refuses the newest store, and says that those shards have since moved to node 0.
In the control node 0 has deleted them.
"""

import os
import shutil

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import count_kept
from rig.cluster import Fleet, settle
from rig.slots import key_on

SHARDS = 8
fleet = Fleet("cluster", 2, shards=SHARDS)
settle(fleet.start())
need(set(fleet.client().many([("SET", key_on(shard, SHARDS), "saved") for shard in range(SHARDS)])) == {"OK"}, "a write failed")
fleet.run("drain", 1)
settle(fleet)
need(fleet.run("drain", 1, "--undo")[0] == 0, "the drain was not undone")


def moved_shards() -> list[int]:
    status = fleet.status()
    shards = [it["id"] for it in status["shards"] if it["node"] == 1]
    return shards if status["healthy"] and len(shards) == SHARDS // 2 else []


def has_leftovers() -> bool:
    return any(os.path.exists(f"{fleet.data_dir(0)}/shard-{shard}") for shard in moved)


moved = need(until(moved_shards, 30, 0.02), "no shards moved")
if CONTROL:
    until(lambda: not has_leftovers(), 30)
fleet.kill()
need(has_leftovers() != CONTROL, "the blackout came at the wrong time")
shutil.rmtree(f"{fleet.dir}/1")


def serves() -> bool:
    try:
        return count_kept([fleet.client(0)("GET", key_on(min(set(range(SHARDS)) - set(moved)), SHARDS))], b"saved") == 1
    except OSError:
        return False


fleet.start()
need(until(lambda: "rewind" in str(fleet.complaints()), 30), "status did not advise a rewind")
fleet.stop()
need(fleet.run("rewind", "--yes")[0] == 0, "the rewind was refused")
fleet.start()
is_back = until(serves, 20)
say(str(fleet.complaints()[:1])[:400])
finish_timed(not is_back, f"after the rewind, the sound shards {'serve' if is_back else 'stay out of service'}")
