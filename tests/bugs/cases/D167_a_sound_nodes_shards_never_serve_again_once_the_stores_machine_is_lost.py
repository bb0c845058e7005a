"""Of two nodes at the defaults, the first is lost for good. The second's disk is sound and has the record, but no step brings its shards
back.

Promise: "The listed steps end each wait", P63. recovery.md, "The cluster waits for witnesses", step 3: "Leave that node in the
config with its empty disk, and rewind. Its shards stay out of service, and the rest serve."

Trigger: two nodes, one copy, no etcd. The coordinator's machine is lost with its disk, and replaced as the guide says. `status` names
`tidemark rewind`, which refuses: "there is no store to go back to". No `accept` is offered, and `backup --without` needs a leader.
So the confirmed data on the sound machine is out of reach for good. The guide never says to keep a copy of the store.

With --control the lost machine's store is saved and put back, so the rewind has one.
"""

import shutil
import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import count_kept
from rig.cluster import Fleet
from rig.slots import key_on

fleet = Fleet("cluster", 2, shards=4).start()
need(fleet.healthy(), "the cluster did not start")
need(fleet.client().many([["SET", key_on(shard, 4), "saved"] for shard in range(4)]) == ["OK"] * 4, "the writes failed")
key = key_on(next(it["id"] for it in fleet.status()["shards"] if it["node"] == 1), 4)
fleet.kill(0)
shutil.rmtree(fleet.data_dir(0) if CONTROL else f"{fleet.dir}/0")


def serves():
    try:
        return count_kept([fleet.client(1)("GET", key)], b"saved") == 1
    except OSError:
        return False


fleet.start(0)
time.sleep(2)  # until the last lease has ended
if until(serves, 8):
    finish_timed(False, "the sound node's shards serve")
say(fleet.complaints())
fleet.stop()
code, words = fleet.run("rewind", "--yes")
fleet.start()
back = until(serves, 20)
finish_timed(
    not back,
    "the sound node's shards serve after the rewind"
    if back
    else f"the sound node's shards stay out of service, and rewind says: {words[-100:]}",
)
