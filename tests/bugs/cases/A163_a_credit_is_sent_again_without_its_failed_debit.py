"""On the session port, default ioredis sends a credit again behind a debit that failed, and it commits.

Promise: a client that reconnects unseen makes no gap (P96, P8).
Trigger: the program sends SESSION BEGIN once, and later calls DECRBY and INCRBY together. The workers hang, so the debit fails.
A proxy never delivers the credit on that connection, and breaks it once the cluster is well again. With --control it delivers
the credit. With --not-begun the program sends no SESSION BEGIN.
"""

import signal
import subprocess
import sys

from rig.case import CONTROL, finish, need, until
from rig.client import DURABLE, PORT, Client, ask
from rig.cluster import start_up
from rig.processes import signal_all, spawn

APP = """
const net = require("net"), [port, drops, opening] = process.argv.slice(1), sockets = [];
const lines = require("readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const proxy = net.createServer((near) => {
  const far = net.connect(+port, "127.0.0.1"), isFirst = !sockets.length;
  sockets.push(near.on("error", () => {}), far.on("error", () => {}));
  near.on("data", (data) => far.write(isFirst && +drops ? `${data}`.split("*3\\r\\n$6\\r\\nincrby")[0] : data));
  far.pipe(near);
}).listen(0, "127.0.0.1", async () => {
  const client = new (require("ioredis"))(proxy.address().port, "127.0.0.1").on("error", () => {});
  console.log(await client.call(...opening.split(" ")));
  await lines.next();
  const [debit, credit] = [client.decrby("ann", 30), client.incrby("bob", 30)].map((call) => call.catch((error) => error.message));
  console.log(await debit);
  await lines.next();
  sockets.forEach((socket) => socket.destroy());
  console.log(await credit);
  process.exit();
});
"""

cluster = start_up()
need(ask("MSET", "ann", 100, "bob", 0, port=DURABLE) == "OK", "the players have no gold")
opening = "PING" if "--not-begun" in sys.argv else "SESSION BEGIN"
app = spawn(["node", "-e", APP, PORT, int(not CONTROL), opening], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(app.stdout.readline().strip() in ("OK", "PONG"), "the program did not connect")
# The supervisor would replace a paused worker.
workers = cluster.pids("worker")
signal_all([cluster.process.pid, *workers], signal.SIGSTOP)
print(file=app.stdin, flush=True)
debit = app.stdout.readline().split()[0]
signal_all(workers, signal.SIGKILL)
signal_all([cluster.process.pid], signal.SIGCONT)
need(until(lambda: ask("EXISTS", "ann", "bob", port=DURABLE) == 2, 60), "the cluster did not recover")
credit = app.communicate("\n", 60)[0].split()[0]
gold = [int(it) for it in Client(DURABLE)("MGET", "ann", "bob")]
finish(sum(gold) > 100, f"the debit got {debit} and the credit {credit}; the gold was [100, 0], and is {gold}")
