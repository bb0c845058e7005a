"""Once a node is drained, a cluster client that writes values of 2 kB has every command for that node's former shards refused.

Promise: a cluster port forwards commands after a move, and gives TRYAGAIN or INDOUBT only after op_timeout_ms in a fault (P85, P38).
Trigger: `tidemark drain`, while default ioredis writes 2 kB every 20 ms from a timer. There is no fault.
With --control the values have 10 bytes.
"""

import subprocess
import time

from rig.case import CONTROL, finish_timed, in_background, need, until
from rig.client import CLUSTER_DURABLE, address
from rig.cluster import settle, start_fleet
from rig.processes import spawn
from rig.slots import keys_by_shard

APP = """
const [, host, port, key, size] = process.argv, client = new (require("ioredis").Cluster)([{ host, port }]).on("error", () => {});
process.stdout.on("error", () => process.exit());
setInterval(() => client.set(key, "x".repeat(size)).then(console.log, (error) => console.log(error.message)), 20);
"""

fleet = start_fleet(3, 3)
settle(fleet)
key, replies = keys_by_shard(3)[fleet.shards_on(2)[0]], list[str]()
app = spawn(["node", "-e", APP, address(0), CLUSTER_DURABLE, key, 10 if CONTROL else 2000], stdout=subprocess.PIPE, text=True)
in_background(lambda: replies.extend(map(str.strip, app.stdout or [])))
need(until(lambda: replies.count("OK") > 20, 20), "the client did not write")
need(fleet.run("drain", 2)[0] == 0, "the drain failed")
time.sleep(20)
need(fleet.healthy(), "the cluster is not healthy")
refused = [reply for reply in replies[-200:] if reply.startswith("INDOUBT")]
finish_timed(len(refused) > 100, f"20 s after the drain, {len(refused)} of the last 200 writes were refused: {refused[-1:]}")
