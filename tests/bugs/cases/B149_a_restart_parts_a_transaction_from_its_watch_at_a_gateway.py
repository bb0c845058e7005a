# Expected to fail: open bug B149.
"""After a clean restart, the durable port runs default ioredis's transaction without its WATCH. The last sword is sold twice.

Promise: EXEC runs only if what was read under WATCH still holds, through restarts (P78). Default settings work on this port (P243).
Trigger: the node is stopped and started between a client's WATCH and its MULTI. A rival has bought the sword.
With --control there is no restart. With --session the client uses the session port.
"""

import subprocess
import sys

from rig.case import CONTROL, finish, need
from rig.client import DURABLE, PORT, ask
from rig.cluster import start, start_up
from rig.processes import spawn

APP = """
const client = new (require("ioredis"))(Number(process.argv[1])).on("error", () => {});
client.watch("swords").then(async () => {
  const swords = Number(await client.get("swords"));
  console.log(swords);
  await require("events").once(process.stdin.resume(), "end");
  if (swords > 0) console.log(JSON.stringify(await client.multi().decr("swords").exec().catch(String)));
  process.exit();
});
"""

cluster = start_up()
need(ask("SET", "swords", 1, port=DURABLE) == "OK", "there is no sword")
app = spawn(["node", "-e", APP, PORT if "--session" in sys.argv else DURABLE], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(app.stdout and app.stdout.readline() == "1\n", "the client did not read")
need(ask("DECR", "swords", port=DURABLE) == 0, "the rival did not buy")
if not CONTROL:
    cluster.stop()
    start(cluster)
reply = need(app.communicate(timeout=30)[0].strip(), "the client said nothing")
left = ask("GET", "swords", port=DURABLE)
finish(left == b"-1", f"EXEC gave {reply}, and {left} swords are left")
