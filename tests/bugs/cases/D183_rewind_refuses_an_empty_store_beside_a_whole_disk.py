"""One disk has every committed write and the record, but no command will start from it, since the store is empty.

Promise: operations.md says that etcd "needs no backup". recovery.md: "If too many witnesses have lost their record, restore a backup, or
rewind", and `status` advises that rewind.

Trigger: of three machines with two copies, two lose their disks, and with them most of etcd, which is started empty as the guide says.
`rewind` answers that there is no store, even with `--from` and the third machine's record.
In the control etcd keeps its data.
"""

import shutil
import time

from rig.case import CONTROL, TMP, finish, finish_timed, need, until
from rig.client import count_kept, settled
from rig.cluster import Fleet, settle
from rig.servers import Etcd
from rig.slots import keys_by_shard

etcd, keys = Etcd().start(), keys_by_shard(6)
fleet = Fleet("fleet", 3, shards=6, etcd=[etcd.url]).start()
settle(fleet)
need(all(settled(0, "SET", key, "saved") == "OK" for key in keys), "a write failed")
settle(fleet)
fleet.kill()
etcd.kill()
for path in [f"{fleet.dir}/0", f"{fleet.dir}/1", *([] if CONTROL else [f"{TMP}/etcd"])]:
    shutil.rmtree(path)
etcd.start()
fleet.start()
need(until(lambda: "tidemark rewind" in str(fleet.complaints()), 30), "status did not advise a rewind")
time.sleep(6)
fleet.stop()
status, words = fleet.run("rewind", "--yes", "--from", fleet.data_dir(2))
if status != 0:
    finish(True, f"the rewind that status advises is refused: {words}")
fleet.start()
count = count_kept([settled(2, "GET", key) for key in keys], b"saved")
finish_timed(count < len(keys), f"after the rewind, {count} of {len(keys)} shards have their keys")
