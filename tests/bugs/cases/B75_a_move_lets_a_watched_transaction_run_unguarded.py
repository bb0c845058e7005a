"""On a cluster port, a transaction runs although its watched key has changed, if its shard moves first.

Promise: P78, "EXEC runs only if what was read under WATCH still holds, through rollbacks, restarts and moves", which P85 extends to
the cluster ports. docs/clients.md: "EXEC also gives nil if ... the shard restarted or moved". These clients work unmodified.

Trigger: a buyer with a client of its own does WATCH stock, and GET stock (1). Someone else buys the last one. The shard moves, here
by `tidemark drain`, and elsewhere by the balancer. The buyer does MULTI, DECR stock, EXEC. No fault, and no connection breaks.

--control leaves out the move. Needs valkey-glide. ioredis is tried too, if node finds it.
"""

import asyncio
import shutil
import subprocess

import glide
from rig.case import CONTROL, finish, no_scene
from rig.client import CLUSTER_DURABLE, DURABLE, Client, address
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.slots import key_at, slots, workers

glide.Logger.set_logger_config(glide.LogLevel.OFF)

IOREDIS = """
const [host, port, key] = process.argv.slice(1), client = new (require("ioredis").Cluster)([{ host, port: +port }]);
(async () => {
  await client.watch(key); console.log(await client.get(key));
  await new Promise(go => process.stdin.once("data", go));
  console.log(JSON.stringify(await client.multi().decr(key).exec().catch(String))); process.exit(0);
})();
"""

fleet = start_fleet(3, 12)
ranges, rival = slots(0, CLUSTER_DURABLE), Client(DURABLE, address(0))
keys = {name: key_at(ranges, workers(ranges)[1], f"stock:{name}:") for name in ("GLIDE", "ioredis")}
for key in keys.values():
    rival("SET", key, 1)


async def main():
    client = await glide.GlideClusterClient.create(
        glide.GlideClusterClientConfiguration([glide.NodeAddress(address(0), CLUSTER_DURABLE)], request_timeout=5000)
    )
    await client.watch([keys["GLIDE"]])
    assert await client.get(keys["GLIDE"]) == b"1"
    node = shutil.which("node") and spawn(
        ["node", "-e", IOREDIS, address(0), CLUSTER_DURABLE, keys["ioredis"]],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    if not node or node.stdout.readline().strip() != "1":
        del keys["ioredis"]
    for key in keys.values():
        assert rival("DECR", key) == 0
    if not CONTROL:
        if fleet.run("drain", 1)[0] != 0:
            no_scene("the drain failed")
        await asyncio.sleep(0.3)
    batch = glide.ClusterBatch(is_atomic=True)
    batch.decr(keys["GLIDE"])
    try:
        replies = {"GLIDE": await client.exec(batch, raise_on_error=True)}
    except glide.GlideError as error:
        replies = {"GLIDE": repr(error)}
    if "ioredis" in keys:
        replies["ioredis"] = node.communicate("go\n", 30)[0].strip()
    return replies


replies = asyncio.run(main())
stocks = {name: int(rival("GET", key)) for name, key in keys.items()}
finish(
    any(stock < 0 for stock in stocks.values()),
    "after the watched key changed, " + "; ".join(f"{name}'s EXEC gave {replies[name]} and the stock is {stocks[name]}" for name in keys),
)
