"""A second wait makes a gateway forget a lost write, though its client never heard the first wait's reply. A late repeat then confirms it.

Promise: `WAITAOF` gives 1 only if the client's earlier writes survive (P39). A148 lists other ways: here there is one gateway, one address
and one client.

Trigger: default ioredis on the fast port has a SET answered. From then on a proxy passes no reply. It sends a SET and a wait, a rollback takes
the first SET, another task sends a SET and a wait, and the connection breaks. The client's next connection gets through 65 s later.
With --at-once the other task's commands go before the rollback. In the control it sends no wait.
"""

import json
import os
import signal
import subprocess
import sys
import time

from rig.case import CONTROL, finish, need, until
from rig.client import FAST, address, settled
from rig.cluster import Cluster, start
from rig.processes import spawn

PROGRAM = """
const net = require('net'), [host, port, mode] = process.argv.slice(1), line = () => new Promise(it => process.stdin.once('data', it));
let isMute = false, mended, sockets;
const proxy = net.createServer(async near => {
  await mended;
  const far = net.connect(+port, host);
  (sockets = [near, far]).forEach(it => it.on('error', () => {}));
  far.on('data', reply => isMute || near.write(reply));
  near.pipe(far);
}).listen(0, host, async () => {
  const client = new (require('ioredis'))(proxy.address().port, host).on('error', () => {});
  const wait = () => client.call('WAITAOF', 1, 0, 0).catch(error => error.message);
  const other = () => { client.set('b', 'paid'); if (mode != 'control') wait(); };
  await client.get('a');
  await new Promise(it => setTimeout(it, 2000));
  const written = await client.set('a', 'paid');
  console.log('written');
  await line();
  isMute = true;
  client.set('c', 'paid');
  const waited = wait();
  if (mode == 'at-once') other();
  console.log('waiting');
  await line();
  if (mode != 'at-once') other();
  await new Promise(it => setTimeout(it, 1000));
  mended = line().then(() => isMute = false);
  sockets.forEach(it => it.destroy());
  console.log(JSON.stringify([written, await waited])); process.exit(0);
});
setTimeout(() => process.exit(1), 240000);"""

rare_commits = "--checkpoint-ms", 20_000, "--max-loss-ms", 600_000
cluster = start(Cluster("cluster", "--shards", 1, "--workers", 1, "--on-crash", "rollback", "--lease-ms", 10_000, *rare_commits))
worker, worldline = cluster.worker_of(0), cluster.status()["worldline"]
mode = "control" if CONTROL else "at-once" if "--at-once" in sys.argv else "later"
node = spawn(["node", "-e", PROGRAM, address(0), FAST, mode], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(node.stdout.readline() == "written\n", "the SET got no answer")
os.kill(worker, signal.SIGSTOP)
print("paused", file=node.stdin, flush=True)
need(node.stdout.readline() == "waiting\n", "no wait was sent")
time.sleep(0.3)
os.kill(worker, signal.SIGKILL)
need(until(lambda: cluster.status()["worldline"] > worldline, 60), "there was no rollback")
need(settled(0, "GET", "a", seconds=40) is None, "the SET was not lost")
print("rolled back", file=node.stdin, flush=True)
time.sleep(65)
print("mend", file=node.stdin, flush=True)
replies = json.loads(need(node.stdout.readline(), "ioredis gave no answer"))
finish(replies == ["OK", [1, 0]], f"the SET is lost, and it and its wait gave {replies}")
