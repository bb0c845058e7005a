"""Two of three machines are lost, and the embedded store with them. The third has the record and every write.

Promise: recovery.md, "If too many witnesses have lost their record, restore a backup, or rewind".

Trigger: `rewind --from` is run before any node has started, so not even an empty store exists.
In the control the store is kept.
"""

import shutil

from rig.case import CONTROL, finish, finish_timed, need
from rig.client import count_kept, settled
from rig.cluster import Fleet, settle
from rig.slots import keys_by_shard

fleet, keys = Fleet("fleet", 3, shards=6).start(), keys_by_shard(6)
settle(fleet)
need(all(settled(0, "SET", key, "saved") == "OK" for key in keys), "a write failed")
settle(fleet)
fleet.kill()
for node in (0, 1):
    shutil.rmtree(fleet.data_dir(node) if CONTROL else f"{fleet.dir}/{node}")
status, words = fleet.run("rewind", "--yes", "--from", fleet.data_dir(2))
if status != 0:
    finish(True, f"the rewind is refused: {words}")
fleet.start()
count = count_kept([settled(2, "GET", key) for key in keys], b"saved")
finish_timed(count < len(keys), f"after the rewind, {count} of {len(keys)} shards have their keys")
