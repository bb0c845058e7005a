"""Default ioredis resends a wait, a read and another wait. The second wait confirms a write that is lost.

Promise: WAITAOF gives 1 only if the client's earlier writes survive (P39). "A wait that is sent again by itself gets an error, and one that
is sent again behind other commands covers the whole cluster" (clients/stock/README.md).

Trigger: two tasks share a client. Each has a SET answered by a machine that is cut off. One then sends a wait, and the other a GET and a
wait. The machine is restarted, and ioredis repeats those three commands. With --control the first task sends a GET before its wait too.
"""

import json
import subprocess
import time

from rig.case import CONTROL, finish, need, until
from rig.client import FAST, address, settled
from rig.cluster import start_fleet
from rig.network import cut, heal
from rig.processes import spawn
from rig.slots import key_on

IOREDIS = """
const Redis = require("ioredis"); const [host, port, firstReader, far, ...keys] = process.argv.slice(1);
const client = new Redis({ host, port }).on("error", () => {});
client.get(far).then(() => console.log("ready"));
process.stdin.once("data", async () => {
  const tasks = keys.map(async (key, at) => {
    console.log(await client.set(key, 1));
    const replies = await Promise.allSettled([at >= firstReader && client.get(far), client.call("WAITAOF", 1, 0, 0)]);
    return replies[1].value ?? replies[1].reason.message;
  });
  console.log(JSON.stringify(await Promise.all(tasks)));
});
"""
fleet = start_fleet(3, 6)
keys = [key_on(fleet.shards_on(2)[0], 6, prefix) for prefix in "ab"]
far = key_on(fleet.shards_on(0)[0], 6)
command = ["node", "-e", IOREDIS, address(2), FAST, 0 if CONTROL else 1, far, *keys]
node = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(node.stdout.readline(), "ioredis did not connect")
cut([2], [0, 1])
print(file=node.stdin, flush=True)
need(all(node.stdout.readline() == "OK\n" for _ in keys), "the writes were not answered")
time.sleep(0.2)
fleet.lose(2)
heal()
need(until(lambda: settled(0, "MGET", *keys) == [None] * len(keys), 20), "the writes were not lost")
fleet.start(2)
waits = json.loads(node.stdout.readline())
values = settled(0, "MGET", *keys)
finish(any(wait[0] == 1 and value is None for wait, value in zip(waits, values)), f"the waits gave {waits}, and the keys hold {values}")
