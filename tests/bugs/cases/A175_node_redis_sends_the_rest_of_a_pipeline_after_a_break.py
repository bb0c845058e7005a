"""After a break, default node-redis sends the rest of a long pipeline in a new session, so a credit commits without its debit.

Promise: before SESSION BEGIN, a client that reconnects unseen makes no gap (P96, P8).
Trigger: the program makes a debit, 20 MB of other writes and a credit, with no await between them. A proxy breaks the connection
as the debit reaches it. With --control it does not. --valkey shows it on Valkey.
"""

import subprocess
import sys

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import PORT, Client, ask
from rig.cluster import start_up
from rig.processes import spawn

APP = """
const net = require("net"), [port, breaks] = process.argv.slice(1);
let mustBreak = +breaks;
const proxy = net.createServer((near) => {
  const far = net.connect(+port, "127.0.0.1").on("error", () => {});
  near.on("error", () => {}).on("data", (data) => mustBreak && data.includes("DECRBY") ? (mustBreak = 0, near.destroy()) : far.write(data));
  far.pipe(near);
}).listen(0, "127.0.0.1", async () => {
  const url = `redis://127.0.0.1:${proxy.address().port}`;
  const client = await require("redis").createClient({ url }).on("error", () => {}).connect();
  const debit = client.decrBy("ann", 30), notes = Array.from({ length: 200 }, () => client.set("note", "x".repeat(100000)));
  await Promise.allSettled([debit, ...notes, client.incrBy("bob", 30)]);
  process.exit(mustBreak);
});
"""

if "--valkey" in sys.argv:
    spawn(["valkey-server", "--port", PORT, "--dir", TMP, "--save", ""], stdout=subprocess.DEVNULL)
else:
    start_up()
need(until(lambda: ask("SET", "ann", 100) == "OK", 20), "the player has no gold")
app = spawn(["node", "-e", APP, PORT, int(not CONTROL)])
need(app.wait(60) == 0, "the program failed, or its connection did not break")
gold = [int(Client(PORT)("GET", key) or 0) for key in ("ann", "bob")]
finish(sum(gold) > 100, f"the gold was [100, 0], and is {gold}")
