"""After a clean restart, default ioredis's transaction runs without its WATCH. The last sword is sold twice.

Promise: in a session, EXEC runs only if what was read under WATCH still holds, through restarts (P78).
Trigger: the node is stopped and started between a client's WATCH and its MULTI, on the session port. A rival has bought the sword.
With --control there is no restart. --limit shows what is left, on the durable port, and --valkey shows the same on Valkey.
"""

import subprocess
import sys

from rig.case import CONTROL, finish, need, until
from rig.client import DURABLE, PORT, ask
from rig.cluster import start, start_up
from rig.processes import spawn
from rig.servers import start_valkey

APP = """
const [port, begins] = process.argv.slice(1), client = new (require("ioredis"))(+port).on("error", () => {});
if (begins) client.call("SESSION", "BEGIN");
client.watch("swords").then(async () => {
  const swords = Number(await client.get("swords"));
  console.log(swords);
  await require("events").once(process.stdin.resume(), "end");
  if (swords > 0) console.log(JSON.stringify(await client.multi().decr("swords").exec().catch(String)));
  process.exit();
});
"""

cluster = None if "--valkey" in sys.argv else start_up()
rival = DURABLE if cluster else start_valkey()
need(ask("SET", "swords", 1, port=rival) == "OK", "there is no sword")
port = PORT if cluster and "--limit" not in sys.argv else rival
app = spawn(["node", "-e", APP, port, "begins" if port == PORT else ""], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(app.stdout and app.stdout.readline() == "1\n", "the client did not read")
need(ask("DECR", "swords", port=rival) == 0, "the rival did not buy")
if cluster and not CONTROL:
    cluster.stop()
    start(cluster)
elif not CONTROL:
    ask("SHUTDOWN", "SAVE", port=rival)
    until(lambda: ask("PING", port=rival) != "PONG", 10)
    start_valkey()
reply = need(app.communicate(timeout=30)[0].strip(), "the client said nothing")
left = ask("GET", "swords", port=rival)
finish(left == b"-1", f"EXEC gave {reply}, and {left} swords are left")
