# Expected to fail: open bug E609.
"""While a longer `lease_ms` is rolled out, a paused worker costs a rollback on each node that already has it.

Promise: "A process that dies loses nothing": any workers of a healthy cluster "may be killed or paused with no rollback" (P50), and P63.

Trigger: `lease_ms` is raised from 600 to 10,000, and one node is restarted, which is not the leader's, as `tidemark restart` begins.
Its worker is then paused, up to four times, and the cluster is healthy before each.

--control restarts the node with the same lease.
"""

import signal
import time

from rig.case import CONTROL, finish_timed, need, until
from rig.cluster import settle, start_fleet
from rig.processes import signal_all

fleet = start_fleet(3, 6, etcd=True)
settle(fleet)
node = (fleet.status()["leader"] + 1) % 3
if not CONTROL:
    fleet.tuning["lease_ms"] = 10_000
    fleet.write_config()
need(fleet.run("restart", node)[0] == 0, "the restart failed")
before = fleet.status()["worldline"]
for count in range(1, 5):
    need(until(lambda: fleet.shards_on(node), 30), "the node has no shard")
    settle(fleet)
    worker = fleet.pids(node, "worker")
    signal_all(worker, signal.SIGSTOP)
    time.sleep(2)
    signal_all(worker, signal.SIGCONT)
    settle(fleet)
    if fleet.status()["worldline"] > before:
        finish_timed(True, f"pause {count} of a worker cost a rollback: {fleet.log('rolling back')[-1:]}")
finish_timed(False, "four pauses of a worker cost no rollback")
