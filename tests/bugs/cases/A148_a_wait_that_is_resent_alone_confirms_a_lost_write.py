"""A wait that a client sends again, without a write that was answered, confirms that write though a rollback took it.

Promise: a wait never confirms a lost write (P39), and confirmed data is never lost (P18).

Trigger: ioredis on the fast port calls `Promise.all([set(a), set(b), waitaof(1, 0, 0)])` through a proxy. That carries the first
SET and its reply, and breaks the connection. A rollback takes the SET. The client gives no name, so nothing shows that its next
connection repeats the other two. In the control it has its default settings.

No wait is judged by what comes before it, or when, so this also guards A126, A129, A130 and A159.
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
const net = require('net'), [host, port, hides] = process.argv.slice(1), mended = new Promise(resolve => process.stdin.once('data', resolve));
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
  const settings = hides ? { disableClientInfo: true, enableReadyCheck: false } : {};
  const client = new (require('ioredis'))(proxy.address().port, host, settings).on('error', () => {});
  await client.get('a');
  const calls = [client.set('a', 'paid').finally(() => console.log('first')), client.set('b', 'paid'), client.call('WAITAOF', 1, 0, 0)];
  console.log(JSON.stringify((await Promise.allSettled(calls)).map(it => it.value ?? it.reason.message))); process.exit(0);
});
setTimeout(() => process.exit(1), 240000);"""

rare_commits = "--checkpoint-ms", 20_000, "--max-loss-ms", 600_000
cluster = start(Cluster("cluster", "--shards", 1, "--workers", 1, "--on-crash", "rollback", "--lease-ms", 10_000, *rare_commits))
worker, worldline = cluster.worker_of(0), cluster.status()["worldline"]
time.sleep(2)  # The commits that follow a start could save the write.
node = spawn(["node", "-e", PROGRAM, address(0), FAST, "" if CONTROL else "hides"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(node.stdout.readline() == "first\n", "the first SET got no answer")
os.kill(worker, signal.SIGKILL)
need(until(lambda: cluster.status()["worldline"] > worldline, 60), "there was no rollback")
need(settled(0, "GET", "a", seconds=40) is None, "the first SET was not lost")
print("mend", file=node.stdin, flush=True)
replies = json.loads(need(node.stdout.readline(), "ioredis gave no answer"))
finish(replies[0] == "OK" and replies[-1][0] == 1, f"the first SET is lost, and the calls gave {replies}")
