"""On the fast cluster port, one network cut makes a pipeline of SET and WAITAOF return OK and [1, 1] for a write that is lost.

Promise: P1 and P39, which P85 extends to the cluster ports.

Trigger: the key's machine is cut off from the others, so the write cannot commit.
Both commands go on one connection to the right worker, with default settings.

--control gives the wait a limit of 2 s, so that it is not cut short. ioredis is tried too, if node finds it.
"""

import json
import shutil
import subprocess

import redis
from rig.case import CONTROL, finish, no_scene
from rig.client import CLUSTER_FAST, DURABLE, WORKER_FAST, Client, Err, address
from rig.cluster import start_fleet
from rig.network import cut
from rig.processes import spawn
from rig.slots import key_at, slots, workers

LIMIT_MS = 2000 if CONTROL else 10000
IOREDIS = """
const [host, port, limit, key, ...others] = process.argv.slice(1), client = new (require("ioredis").Cluster)([{ host, port: +port }]);
(async () => {
  await Promise.all(others.map(other => client.get(other))); console.log("ready");
  await new Promise(go => process.stdin.once("data", go));
  const all = await client.pipeline().set(key, "sword").call("WAITAOF", 1, 1, limit).exec();
  console.log(JSON.stringify(all.map(([error, reply]) => error ? String(error) : reply))); process.exit(0);
})();
"""

fleet = start_fleet(3, 12, etcd=True, workers=2)
ranges, client = slots(), redis.RedisCluster(address(0), CLUSTER_FAST)
everywhere = [key_at(ranges, worker) for worker in workers(ranges)]
for key in everywhere:
    client.get(key)
victim = next(number for number in (2, 1) if address(number) != client.get_default_node().host)
keys = {name: key_at(ranges, (address(victim), WORKER_FAST), name) for name in ("redis-py", "ioredis")}
node = shutil.which("node") and spawn(
    ["node", "-e", IOREDIS, address(0), CLUSTER_FAST, LIMIT_MS, keys["ioredis"], *everywhere],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    text=True,
    bufsize=1,
)
node = node and node.stdout.readline() and node

cut([victim], [number for number in range(3) if number != victim])
if node:
    node.stdin.write("go\n")
batch = client.pipeline().set(keys["redis-py"], "sword")
batch.execute_command("WAITAOF", 1, 1, LIMIT_MS, target_nodes=client.get_node_from_key(keys["redis-py"]))
replies = {"redis-py": batch.execute(raise_on_error=False)}
if node:
    replies["ioredis"] = json.loads(node.communicate(timeout=90)[0])

values = {name: Client(DURABLE, address(0))("GET", keys[name]) for name in replies}
if any(isinstance(value, Err) for value in values.values()):
    no_scene("the shard did not fail over")
finish(
    any(replies[name][0] in (True, "OK") and replies[name][1] == [1, 1] and values[name] is None for name in replies),
    "; ".join(f"{name} got {replies[name]}, and the key holds {values[name]}" for name in replies),
)
