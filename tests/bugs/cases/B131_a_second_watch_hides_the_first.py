"""A second WATCH at a shard's new owner hides the first, so the transaction runs although a watched key has changed.

Promise: P78, "EXEC runs only if what was read under WATCH still holds, through rollbacks, restarts and moves", which P85 extends to
the cluster ports. docs/clients.md: a transaction that goes to another worker than its WATCH "gets EXECABORT".

Trigger: a buyer does WATCH stock, and GET stock (1). Someone else buys the last one. The key's node is stopped cleanly. The buyer goes
on: WATCH price, GET price, MULTI, DECR stock, EXEC. Both keys are in one slot.

--control leaves out the second WATCH. --lose kills the node instead. Needs node and valkey-glide.
"""

import asyncio
import subprocess

import glide
from rig.case import CONTROL, finish, need, sys
from rig.client import CLUSTER_DURABLE, address, call, committed_value
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.slots import key_at, slots, workers

IOREDIS = """
const [host, port, stock, price, watchesPrice] = process.argv.slice(1);
const client = new (require("ioredis").Cluster)([{ host, port }]).on("error", () => {});
client.watch(stock).then(() => client.get(stock)).then(console.log);
process.stdin.once("data", async () => {
  if (+watchesPrice) await client.watch(price);
  await client.get(price);
  console.log(JSON.stringify(await client.multi().decr(stock).exec().catch(String)));
});
"""
glide.Logger.set_logger_config(glide.LogLevel.OFF)
fleet = start_fleet(3, 12)
ranges = slots(0, CLUSTER_DURABLE)
keys = {name: key_at(ranges, workers(ranges)[2], name) for name in ("GLIDE", "ioredis")}
prices = {name: "{" + key + "}:price" for name, key in keys.items()}
need(all(call(0, "SET", key, 1) == "OK" for key in keys.values()), "the stock was not set")
arguments = [address(0), CLUSTER_DURABLE, keys["ioredis"], prices["ioredis"], int(not CONTROL)]
node = spawn(["node", "-e", IOREDIS, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(node.stdout.readline() == "1\n", "ioredis did not read the stock")


async def main():
    seeds = [glide.NodeAddress(address(0), CLUSTER_DURABLE)]
    client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(seeds, request_timeout=5000))
    await client.watch([keys["GLIDE"]])
    need(await client.get(keys["GLIDE"]) == b"1" and all(call(0, "DECR", key) == 0 for key in keys.values()), "the rival did not buy")
    if "--lose" in sys.argv:
        fleet.lose(2)
    else:
        fleet.running[2].terminate()
    await asyncio.sleep(3)
    print(file=node.stdin, flush=True)
    try:
        if not CONTROL:
            await client.watch([prices["GLIDE"]])
        await client.get(prices["GLIDE"])
        reply = await client.exec(glide.ClusterBatch(is_atomic=True).decr(keys["GLIDE"]), raise_on_error=True)
    except glide.GlideError as error:
        reply = repr(error)
    replies = {"GLIDE": reply, "ioredis": node.stdout.readline().strip()}
    stocks = {name: committed_value(0, key) for name, key in keys.items()}
    finish(any(stocks.values()), f"the watched stocks had gone to 0; EXEC gave {replies}, and they are now {stocks}")


asyncio.run(main())
