"""A machine goes back to when it was the whole cluster. The others join, and instead of stopping it they silently give up every later
write.

Promises: P54, P17, P1. contract.md, Limits, lets such a machine serve its snapshot only "until another joins". No other disk ever fails.

Trigger: one machine with no etcd is snapshotted, with its config. The cluster grows to four machines in three zones, of which the last
is no witness, as the tenth would be without zones. After a blackout the first comes back from its snapshot, and the machine that is no
witness joins three seconds before the other two. With --last it joins three seconds after them. With --three there is no fourth machine,
and the durable port is read for 40 s after the others have joined. With --control the first machine has its own disk and config.
"""

import shutil
import time

from rig.case import BIN, CONTROL, TMP, finish, need, sys, until
from rig.client import address
from rig.machines import Blackout
from rig.processes import spawn

ARE_THREE = "--three" in sys.argv
scene = Blackout(1, zones="a", copies=1).start()
scene.be_healthy("at first")
scene.write("old")
scene.stop()
scene.snapshot(0)
shutil.copy(scene.config, f"{TMP}/first.toml")
scene.start()
scene.be_healthy("after the snapshot")
for node, zone in enumerate("bc" if ARE_THREE else "bca", 1):
    scene.nodes[node] = {"address": address(node), "zone": f"zone-{zone}"}
    scene.start(node)
    need(until(lambda: any(shard["node"] == node for shard in scene.status()["shards"]), 30), f"node {node} got no shard")
    scene.be_healthy(f"with node {node}")

scene.confirm_and_black_out()
if CONTROL:
    shutil.copy(scene.config, f"{TMP}/first.toml")
else:
    scene.put_back(0)
scene.running[0] = spawn([BIN, "node", "--config", f"{TMP}/first.toml", "--id", 0], log=f"{scene.dir}/0.log")
first, then = ([1], [2]) if ARE_THREE else ([1, 2], [3]) if "--last" in sys.argv else ([3], [1, 2])
scene.start(*first)
time.sleep(3)
scene.start(*then)
time.sleep(5)
if ARE_THREE and until(lambda: b"old" in scene.read(), 40):
    finish(
        True,
        f"the durable port gave the snapshot's values, after the coordinator had refused to lead "
        f"{len(scene.log('coordinator: error: node'))} times",
    )
finish(*scene.lost_writes())
