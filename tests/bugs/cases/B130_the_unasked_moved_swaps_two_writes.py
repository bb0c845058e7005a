"""The unasked MOVED swaps two writes that ioredis sent in order on one connection, so the older value replaces the confirmed newer one.

Promise: the contract (Cluster clients), "a move parts nothing that was sent on one connection". Only a connection that has sent
TIDEMARK REDIRECT "accepts that a command which it sends again may run out of order". P85, P243.

Trigger: default ioredis lists the slots. A node is added and takes a shard, and its worker later restarts. The listed owner has been
up all along. The client now sends it its first commands, without awaiting each: SET key old, SET key new. The first is read alone.

--control leaves out the restart, so both are forwarded. Needs node and ioredis.
"""

import json
import signal
import subprocess

from rig.case import CONTROL, finish, need, until
from rig.client import CLUSTER_DURABLE, address, settled
from rig.cluster import settle, start_fleet
from rig.processes import signal_all, spawn
from rig.slots import key_at, owner, slots, workers

IOREDIS = """
const [host, port, count] = process.argv.slice(1), Redis = require("ioredis");
const clients = Array.from({ length: count }, () => new Redis.Cluster([{ host, port }]).on("error", () => {}));
Promise.all(clients.map(it => new Promise(done => it.once("ready", done)))).then(() => console.log("ready"));
process.stdin.once("data", async line => {
  const [steady, keys] = JSON.parse(line), replies = [];
  for (const [number, client] of clients.entries()) {
    await client.get(steady);
    const first = client.set(keys[number], "old");
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1); // A millisecond of the application's own work.
    replies.push(await Promise.all([first, client.set(keys[number], "new")]).catch(String));
  }
  console.log(JSON.stringify(replies));
});
"""
CLIENTS = 20
fleet = start_fleet(3, 12)
before = slots(0, CLUSTER_DURABLE)
node = spawn(["node", "-e", IOREDIS, address(0), CLUSTER_DURABLE, CLIENTS], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(node.stdout.readline(), "ioredis did not connect")
fleet.nodes[3] = {"address": address(3)}
fleet.start(3)
need(until(lambda: fleet.shards_on(3), 60), "the new node got no shard")
settle(fleet)
if not CONTROL:
    signal_all(fleet.pids(3, "worker"), signal.SIGKILL)
    settle(fleet)
after = slots(0, CLUSTER_DURABLE)
tag = key_at(after, workers(after)[3])
keys = [f"{{{tag}}}:{number}" for number in range(CLIENTS)]
print(json.dumps([key_at(after, owner(before, tag)), keys]), file=node.stdin, flush=True)
confirmed = [key for key, replies in zip(keys, json.loads(node.stdout.readline())) if replies == ["OK", "OK"]]
need(confirmed, "no writes were confirmed")
stale = settled(0, "MGET", *confirmed).count(b"old")
finish(stale, f"{len(confirmed)} clients had SET old and then SET new confirmed, and {stale} of their keys hold old")
