"""With one copy, a single damaged shard makes `rewind` refuse the newest store, so a cluster that needs a rewind never serves its sound
shards.

Promise: "The listed steps end each wait", a damaged disk's sound shards go on serving.

Trigger: two faults. Of two nodes, the second loses its disk in a blackout, and one shard on the first is damaged. The guide says to
rewind. That says to put a newer store in place, though there is none. `accept lost-shards` and `backup --without` need a leader, which
needs the rewind. Moving the shard's directory aside changes nothing.

The rewind must do without that shard once the operator names it, as its refusal says, and not before. With --control no shard is damaged.
"""

import re
import shutil

from rig.case import CONTROL, finish_timed, forbid, need, say, until
from rig.client import count_kept
from rig.cluster import Fleet
from rig.slots import key_on

fleet = Fleet("cluster", 2, shards=8).start()
need(fleet.healthy(), "the cluster did not start")
need(fleet.client().many([["SET", key_on(shard, 8), "saved"] for shard in range(8)]) == ["OK"] * 8, "the writes failed")
damaged, sound = [it["id"] for it in fleet.status()["shards"] if it["node"] == 0][:2]
fleet.kill()
shutil.rmtree(f"{fleet.dir}/1")
if not CONTROL:
    shutil.rmtree(f"{fleet.data_dir(0)}/shard-{damaged}")


def serves():
    try:
        return count_kept([fleet.client(0)("GET", key_on(sound, 8))], b"saved") == 1
    except OSError:
        return False


fleet.start()
if until(serves, 8):
    finish_timed(False, "the sound shards serve")
say(fleet.complaints())
fleet.stop()
code, words = fleet.run("rewind", "--yes")
if not CONTROL:
    forbid(code == 0, "the rewind passed over a damaged shard that nobody had named")
    advice = re.search(r"`tidemark rewind --config \S+ --without ([\d,]+)`", words)
    forbid(not advice or str(damaged) not in advice[1].split(","), f"the refusal names no command for shard {damaged}: {words}")
    code, words = fleet.run("rewind", "--yes", "--without", advice[1])
fleet.start()
back = until(serves, 20)
finish_timed(
    not back, "the sound shards serve after the rewind" if back else f"the sound shards stay out of service, and rewind says: {words[:200]}"
)
