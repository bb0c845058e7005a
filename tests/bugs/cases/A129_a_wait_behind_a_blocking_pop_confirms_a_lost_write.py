"""Default ioredis resends a blocking pop and a wait. The pop's wait is taken for a pause, so the wait confirms a lost write.

Promise: a wait that is sent again behind other commands covers the whole cluster (clients/stock/README.md; P39).

Trigger: A97's, with a BLPOP of 3 s before the wait. With --control it is of 0.1 s.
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
const Redis = require("ioredis"); const [host, port, seconds, far, ...keys] = process.argv.slice(1);
const client = new Redis({ host, port }).on("error", () => {});
client.get(far).then(() => console.log("ready"));
process.stdin.once("data", async () => {
  const tasks = keys.map(async (key) => {
    console.log(await client.set(key, 1));
    const replies = await Promise.allSettled([client.blpop(far, seconds), client.call("WAITAOF", 1, 0, 0)]);
    return replies[1].value ?? replies[1].reason.message;
  });
  console.log(JSON.stringify(await Promise.all(tasks)));
});
"""
fleet = start_fleet(3, 6)
keys = [key_on(fleet.shards_on(2)[0], 6)]
far = key_on(fleet.shards_on(0)[0], 6)
command = ["node", "-e", IOREDIS, address(2), FAST, 0.1 if CONTROL else 3, far, *keys]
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
