"""On the fast cluster port, a pipeline of SET and WAITAOF returns OK and [1, 1], and the write is then lost.

Promise: P1 and P39, which P85 extends to the cluster ports.

Trigger: the key's shard has moved since the client last used it, here by a drain. Its new machine is then cut off, or lost, before
the write commits. ioredis's Cluster, with default settings.

--control has the client learn of the move first, so nothing is redirected. Needs node and ioredis.
"""

import json
import shutil
import subprocess
import time

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import CLUSTER_FAST, DURABLE, Client, Err, address
from rig.cluster import start_fleet
from rig.network import cut
from rig.processes import spawn
from rig.slots import key_at, owner, slots, workers

IOREDIS = """
const [host, port, key] = process.argv.slice(1), client = new (require("ioredis").Cluster)([{ host, port: +port }]);
client.on("error", () => {});
require("readline").createInterface({ input: process.stdin }).on("line", async line => {
  const call = line == "get" ? client.get(key) : client.pipeline().set(key, "sword").call("WAITAOF", 1, 1, 2000).exec().then(all => all.map(([error, reply]) => error ? String(error) : reply));
  console.log(JSON.stringify(await call.catch(String)));
});
"""

fleet = start_fleet(4, 16, etcd=True)
ranges = slots()
key = key_at(ranges, workers(ranges)[3], "inventory:")
need(shutil.which("node"), "there is no node")
node = spawn(["node", "-e", IOREDIS, address(0), CLUSTER_FAST, key], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)


def call(line):
    node.stdin.write(line + "\n")
    return json.loads(node.stdout.readline() or no_scene("ioredis did not run"))


call("get")
if fleet.run("drain", 3)[0] != 0 or not fleet.healthy():
    no_scene("the drain failed")
time.sleep(1)
if CONTROL:
    call("get")
    time.sleep(0.3)
victim = next(number for number in range(3) if address(number) == owner(slots(), key)[0])
others = [number for number in range(4) if number != victim]
cut([victim], others)
replies = call("save")
fleet.kill(victim)


def read():
    value = Client(DURABLE, address(others[0]))("GET", key)
    return None if isinstance(value, Err) else [value]


found = until(read, 30) or no_scene("the shard did not serve again")
finish(
    replies == ["OK", [1, 1]] and found != [b"sword"],
    f"SET and WAITAOF returned {replies}, and after the loss of one machine the key holds {found[0]}",
)
