"""Promise: a wait never confirms a lost write (P39), and confirmed data is never lost (P18).

Trigger: two copies, mirrors. Default ioredis on the fast port calls `Promise.all([set(a), set(b), waitaof(1, 0, 0)])`, just as its
machine is cut off from the others. That machine has `a`'s shard, and answers the first SET. It is then restarted. ioredis reconnects
unseen, and resends the other two. The application gets OK, OK and [1, 1], and `a` is lost. The control has the same faults with no
second SET, and the wait is refused.
"""

import json
import subprocess

from rig.case import CONTROL, finish, need, until
from rig.client import FAST, address, settled
from rig.cluster import Fleet
from rig.network import cut, heal
from rig.processes import spawn
from rig.slots import key_on

fleet = Fleet("f", 3, {"lease_ms": 2000}, shards=3).start()
need(fleet.healthy(60), "the cluster did not start")
a, b = (key_on(next(it["id"] for it in fleet.status()["shards"] if it["node"] == node), 3) for node in (2, 0))
PROGRAM = """
const [host, port, a, b] = process.argv.slice(1), client = new (require('ioredis'))(+port, host); client.on('error', () => {});
client.mget(a, b || a).then(() => console.log('ready'));
process.stdin.once('data', async () => {
  const calls = [client.set(a, 'paid').finally(() => console.log('first')), ...(b ? [client.set(b, 'paid')] : []), client.call('WAITAOF', 1, 0, 0)];
  console.log(JSON.stringify((await Promise.allSettled(calls)).map(it => it.value ?? it.reason.message))); process.exit(0);
});
setTimeout(() => process.exit(1), 80000);"""
node = spawn(["node", "-e", PROGRAM, address(2), FAST, a, "" if CONTROL else b], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(node.stdout.readline() == "ready\n", "ioredis did not connect")
worldline = fleet.status()["worldline"]
cut([2], [0, 1])
print("go", file=node.stdin, flush=True)
node.stdout.readline()
fleet.kill(2)
until(lambda: fleet.status()["worldline"] > worldline, 10, 0.05)
heal()
fleet.start(2)
replies = json.loads(need(node.stdout.readline(), "ioredis gave no answer"))
fleet.healthy(30)
value = settled(0, "GET", a)
finish(replies[0] == "OK" and replies[-1][0] == 1 and value != b"paid", f"the calls gave {replies}, and the first key is {value}")
