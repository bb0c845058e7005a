"""Promise: "Each shard needs one log of that history", and if a log falls short of a rewind, "nothing on the nodes has changed" (P180, P90).
`rewind` itself says that the nodes "change nothing if one falls short".

Trigger: three machines, one copy, and two histories. The operator runs `rewind --from`, as `status` advises, on the machine whose disk
has the later one. The other machines' logs lack that history, but the cluster starts from it all the same. Their shards never serve
again, even with the store put back, so keys that both histories had confirmed are lost.
In the control the command can see every disk, and refuses. `accept lost-commits` then brings every key back.
"""

import os
import time

from rig.case import CONTROL, TMP, finish_timed, need, say, until
from rig.client import count_kept, durable, settled
from rig.cluster import Fleet, settle
from rig.disks import copy, put_back
from rig.servers import Etcd
from rig.slots import keys_by_shard

keys, etcd = keys_by_shard(6), Etcd().start()
fleet = Fleet("f", 3, {"lease_ms": 2000}, shards=6, copies=1, etcd=[etcd.url])
PARTS = [f"{TMP}/etcd", f"{fleet.dir}/0", f"{fleet.dir}/1"]


def write(names: list[str], value: str) -> None:
    need(all(settled(0, "SET", name, value) == "OK" for name in names), "a write failed")
    time.sleep(1.5)


def stop() -> None:
    fleet.stop()
    etcd.kill()


def kept() -> int:
    try:
        return count_kept(durable(0).many([("GET", key) for key in keys]), b"in both")
    except OSError:
        return 0


settle(fleet.start())
write(keys, "in both")
fleet.stop(2)
time.sleep(3)
stop()
for part in PARTS:
    copy(part, part + "-snapshot")
etcd.start()
settle(fleet.start())
write([f"{{{key}}}later" for key in keys], "only in the first history")
stop()
for part in PARTS:
    put_back(part + "-snapshot", part)
etcd.start()
fleet.start(0, 1)
write([f"{{{keys[0]}}}other"], "only in the second history")
fleet.start(2)
need(until(lambda: "rewind --from" in fleet.run("status")[1], 30), "status does not advise a rewind")
stop()
copy(PARTS[0], f"{TMP}/store")
etcd.start()

elsewhere = [] if CONTROL else PARTS[1:]  # Machine 2 cannot see these disks.
for part in elsewhere:
    os.rename(part, part + "-away")
status, words = fleet.run("rewind", "--yes", "--from", fleet.data_dir(2))
for part in elsewhere:
    os.rename(part + "-away", part)
say(status, words)
fleet.start()
until(lambda: fleet.status()["shards"], 10)
say("after the rewind:", str(fleet.complaints()[:1])[:300])

stop()
put_back(f"{TMP}/store", PARTS[0])
etcd.start()
fleet.start()
until(lambda: "accept lost-commits" in fleet.run("status")[1] or fleet.status()["shards"], 30)
say(fleet.run("accept", "lost-commits", "--yes")[1][-100:])
until(lambda: kept() == len(keys), 12)
count = kept()
finish_timed(
    count < len(keys), f"rewind exits with {status}. With the store put back, {count} of {len(keys)} keys of both histories can be read"
)
