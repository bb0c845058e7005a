"""A wait that ioredis sends again over a minute after a rollback confirms a write that the rollback took.

Promise: `WAITAOF` gives 1 only if the client's earlier writes survive (P39), and confirmed data is never lost (P18).

Trigger: default ioredis on the fast port calls `Promise.all([set(a), set(b), waitaof(1, 0, 0)])` through a proxy. That carries the first
SET and its reply, and breaks the connection. A rollback takes the SET. The client's next connection gets through 65 s later.
In the control it gets through at once, and the wait is refused.
"""

import json
import os
import signal
import subprocess
import time

from rig.case import CONTROL, finish, need, until
from rig.client import FAST, address, settled
from rig.cluster import Cluster, start
from rig.processes import spawn

PROGRAM = """
const net = require('net'), [host, port] = process.argv.slice(1), mended = new Promise(resolve => process.stdin.once('data', resolve));
let isBroken = false;
const proxy = net.createServer(async near => {
  if (isBroken) await mended;
  const far = net.connect(+port, host), isFirst = !isBroken;
  [near, far].forEach(it => it.on('error', () => {}));
  far.on('data', reply => isFirst && isBroken ? near.end(reply) : near.write(reply));
  near.on('data', data => {
    if (!isFirst) return far.write(data);
    if (isBroken) return;
    const end = data.indexOf('paid\\r\\n');
    isBroken = end >= 0;
    far.write(isBroken ? data.subarray(0, end + 6) : data);
  });
}).listen(0, host, async () => {
  const client = new (require('ioredis'))(proxy.address().port, host).on('error', () => {});
  await client.get('a');
  const calls = [client.set('a', 'paid').finally(() => console.log('first')), client.set('b', 'paid'), client.call('WAITAOF', 1, 0, 0)];
  console.log(JSON.stringify((await Promise.allSettled(calls)).map(it => it.value ?? it.reason.message))); process.exit(0);
});
setTimeout(() => process.exit(1), 240000);"""

rare_commits = "--checkpoint-ms", 20_000, "--max-loss-ms", 600_000
cluster = start(Cluster("cluster", "--shards", 1, "--workers", 1, "--on-crash", "rollback", "--lease-ms", 10_000, *rare_commits))
worker, worldline = cluster.worker_of(0), cluster.status()["worldline"]
time.sleep(2)  # The commits that follow a start could save the write.
node = spawn(["node", "-e", PROGRAM, address(0), FAST], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(node.stdout.readline() == "first\n", "the first SET got no answer")
os.kill(worker, signal.SIGKILL)
need(until(lambda: cluster.status()["worldline"] > worldline, 60), "there was no rollback")
need(settled(0, "GET", "a", seconds=40) is None, "the first SET was not lost")
time.sleep(0 if CONTROL else 65)
print("mend", file=node.stdin, flush=True)
replies = json.loads(need(node.stdout.readline(), "ioredis gave no answer"))
finish(replies[0] == "OK" and replies[-1][0] == 1, f"the first SET is lost, and the calls gave {replies}")
