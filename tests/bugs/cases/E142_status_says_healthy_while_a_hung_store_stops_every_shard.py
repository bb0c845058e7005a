"""Promise: `healthy` is true when every shard serves, and only then. `status` names each problem.
`TidemarkNoLeader` fires when the coordinator's "store fails".

Trigger: without etcd, the disk that holds the coordinator's store hangs. The shards are on other disks, as `data_dir` allows.
No lease is renewed, so every read and write of every shard times out. For as long as that lasts, `status` says
"healthy: 12 of 12 shards serve", `tidemark_healthy`, `tidemark_leader` and `tidemark_shard_serving` are 1, and the log has no warning.

`--control` leaves the disk alone.
"""

import time

from rig.case import CONTROL, finish_timed, need
from rig.client import Err, durable, fast, monitor
from rig.cluster import Fleet, settle
from rig.disks import Disk
from rig.loads import Probe, load_keys
from rig.slots import tag_for

fleet = Fleet("cluster", 3, shards=12, copies=2)
disk = Disk(fleet.dir + "/0", 64)
fleet.nodes[0]["data_dir"] = fleet.dir + "/shards-of-0"
settle(fleet.start())
load_keys(fast(), 100, 100)
probe = Probe(durable(1))
time.sleep(1)
if not CONTROL:
    disk.freeze()
time.sleep(15)

replies = fast(1).many([("GET", tag_for(shard, 12)) for shard in range(12)])
refused, is_healthy = sum(isinstance(reply, Err) for reply in replies), fleet.status()["healthy"]
metrics = need(monitor(0, "/metrics")[1], "node 0 gave no metrics")
shown = [line for line in metrics.splitlines() if line.startswith(("tidemark_healthy", "tidemark_leader"))]
finish_timed(
    refused > 0 and (is_healthy or "tidemark_healthy 1" in shown),
    f"{refused} of 12 shards refused a read; status says {fleet.run('status')[1].splitlines()[0]!r}; metrics: {shown}; warnings logged: "
    f"{len(fleet.log('WARN', 'ERROR'))}",
)
