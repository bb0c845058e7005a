"""A97 again, for a user who may run neither CLIENT nor INFO: default ioredis resends a wait, which confirms a lost write.

Promise: WAITAOF gives 1 only if the client's earlier writes survive (P39). A wait that ioredis sends again behind other commands covers
the whole cluster (clients/stock/README.md).

Trigger: the user has `+@read +@write +waitaof`. Its SET is answered by a machine that is cut off, and it sends a GET and a wait. The machine
is restarted, and ioredis repeats those two. With --control the user also has `+client|setinfo`.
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
from rig.users import USERS, write_secret

IOREDIS = """
const Redis = require("ioredis"); const [host, port, far, ...keys] = process.argv.slice(1);
const client = new Redis({ host, port, username: "game", password: "secret" }).on("error", () => {});
client.get(far).then(() => console.log("ready"));
process.stdin.once("data", async () => {
  const tasks = keys.map(async (key) => {
    console.log(await client.set(key, 1));
    const replies = await Promise.allSettled([client.get(far), client.call("WAITAOF", 1, 0, 0)]);
    return replies[1].value ?? replies[1].reason.message;
  });
  console.log(JSON.stringify(await Promise.all(tasks)));
});
"""
write_secret(USERS, "user game on >secret ~* +@read +@write +waitaof" + " +client|setinfo" * CONTROL + "\n")
fleet = start_fleet(3, 6, acl_file=USERS)
keys = [key_on(fleet.shards_on(2)[0], 6)]
far = key_on(fleet.shards_on(0)[0], 6)
command = ["node", "-e", IOREDIS, address(2), FAST, far, *keys]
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
