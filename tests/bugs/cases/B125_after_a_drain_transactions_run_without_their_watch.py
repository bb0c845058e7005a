"""After a node is drained, default ioredis and GLIDE run a third of their transactions without their WATCH, for as long as they go on.

Promise: P78, "EXEC runs only if what was read under WATCH still holds, through rollbacks, restarts and moves", which P85 extends to
the cluster ports. P243: both libraries work unmodified.

Trigger: a client lists the slots, and a node is drained. Only afterwards does the client begin: WATCH stock, GET stock (1), someone else
buys the last one, MULTI, DECR stock, EXEC. It cannot reach the listed owner, so it sends each request to any worker, and expects MOVED.

--control leaves out the drain. --stop stops the node instead, and --lose kills it. Needs node and valkey-glide.
"""

import asyncio
import json
import subprocess

import glide
from rig.case import CONTROL, finish, need, sys
from rig.client import CLUSTER_DURABLE, DURABLE, address, call
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.slots import key_at, slots, workers

IOREDIS = """
const Redis = require("ioredis"); const [host, port, rivalPort, key, sales] = process.argv.slice(1);
const client = new Redis.Cluster([{ host, port }]).on("error", () => {}), rival = new Redis({ host, port: rivalPort });
async function sell() {
  await rival.set(key, 1);
  await client.watch(key);
  if ((await client.get(key)) !== "1" || (await rival.decr(key)) !== 0) return null;
  await client.multi().decr(key).exec();
  return Number(await rival.get(key));
}
client.get(key).then(() => console.log("ready"));
process.stdin.once("data", async () => {
  const stocks = [];
  while (stocks.length < sales) stocks.push(await sell().catch(() => null));
  console.log(JSON.stringify(stocks));
});
"""
SALES = 60
glide.Logger.set_logger_config(glide.LogLevel.OFF)
fleet = start_fleet(3, 12)
ranges = slots(0, CLUSTER_DURABLE)
key, its_key = (key_at(ranges, workers(ranges)[2], prefix) for prefix in ("swords:", "shields:"))
node = spawn(
    ["node", "-e", IOREDIS, address(0), CLUSTER_DURABLE, DURABLE, its_key, SALES], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
)
need(node.stdout.readline(), "ioredis did not connect")


async def sell(client):
    """The stock afterwards, or None if something was refused."""
    try:
        is_stocked = call(0, "SET", key, 1) == "OK"
        await client.watch([key])
        if not is_stocked or await client.get(key) != b"1" or call(0, "DECR", key) != 0:
            return None
        await client.exec(glide.ClusterBatch(is_atomic=True).decr(key), raise_on_error=True)
        return int(call(0, "GET", key))
    except (glide.GlideError, ValueError):
        return None


async def main():
    seeds = [glide.NodeAddress(address(0), CLUSTER_DURABLE)]
    client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(seeds, request_timeout=5000))
    await client.get(key)
    if "--stop" in sys.argv:
        fleet.stop(2)
    elif "--lose" in sys.argv:
        fleet.lose(2)
    elif not CONTROL:
        need(fleet.run("drain", 2)[0] == 0, "the drain failed")
    await asyncio.sleep(3)
    print(file=node.stdin, flush=True)
    stocks = {"GLIDE": [await sell(client) for _ in range(SALES)], "ioredis": json.loads(node.stdout.readline())}
    oversold = {name: own.count(-1) for name, own in stocks.items()}
    need(any(oversold.values()) or all(own.count(0) > SALES / 2 for own in stocks.values()), f"most sales failed: {stocks}")
    finish(any(oversold.values()), f"of {SALES} transactions whose watched key had changed, these ran and left a stock of -1: {oversold}")


asyncio.run(main())
