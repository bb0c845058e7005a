# Expected to fail: open bug D257.
"""Default node-redis stays halted for ever if the command that met a stall was a WATCH.

Promise: before SESSION BEGIN, a halt ends by itself (P30).
Trigger: on the session port, all but the gateway are paused until an awaited WATCH has failed. With --control it is a GET.
"""

import signal
import subprocess

from rig.case import CONTROL, finish_timed, need, until
from rig.client import DURABLE, PORT, ask
from rig.cluster import start_up
from rig.processes import signal_all, spawn

APP = """
const [port, first] = process.argv.slice(1), { setTimeout: sleep } = require("timers/promises");
const lines = require("readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
require("redis").createClient({ url: `redis://127.0.0.1:${port}` }).on("error", () => {}).connect().then(async (client) => {
  console.log("connected");
  await lines.next();
  let reply = await client[first]("gold").catch((error) => error.message);
  console.log(reply);
  await lines.next();
  for (let tries = 0; tries < 10 && reply !== "100"; tries++, await sleep(200))
    reply = await client.get("gold").catch((error) => error.message);
  console.log(reply);
  process.exit();
});
"""

cluster = start_up()
app = spawn(["node", "-e", APP, PORT, "get" if CONTROL else "watch"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(app.stdout and app.stdout.readline() == "connected\n", "the program did not connect")
paused = [cluster.process.pid, *cluster.pids("coordinator"), *cluster.pids("worker")]
signal_all(paused, signal.SIGSTOP)
print(file=app.stdin, flush=True)
need(app.stdout and app.stdout.readline().startswith(("INDOUBT", "TRYAGAIN")), "the command did not fail")
signal_all(paused, signal.SIGCONT)
need(until(lambda: ask("SET", "gold", 100, port=DURABLE) == "OK", 60), "the cluster did not recover")
reply = need(app.communicate("\n", 60)[0].strip(), "the program said nothing")
finish_timed(reply != "100", f"after the stall, its last read got {reply}")
