# Expected to fail: open bug A637.
"""With no fault, `tidemark restart` makes default ioredis commit transactions without their WATCH, over confirmed writes.

Promise: "EXEC runs only if what was watched still holds" (P78). The contract calls this a limit, since a new connection names no
earlier one. But here it is the gateway that closes the old connection, between a WATCH and an EXEC that is at most 50 ms away.

Trigger: twelve default clients of the durable port, four at each node, add one to a counter by WATCH, GET, MULTI, SET and EXEC.
The nodes are restarted in turn, three times. Each confirmed EXEC must have written a new number.

--control restarts nothing.
"""

import json
import subprocess
import time
from collections import Counter

from rig.case import CONTROL, finish, need
from rig.client import DURABLE, address, answered, settled
from rig.cluster import settle, start_fleet
from rig.processes import spawn

APP = """
const Redis = require("ioredis"), [port, ...hosts] = process.argv.slice(1), confirmed = [];
let ends = false;
process.stdin.resume().on("end", () => (ends = true));
async function add(host) {
  const client = new Redis(+port, host).on("error", () => {});
  while (!ends) {
    try {
      await client.watch("count");
      const next = Number(await client.get("count")) + 1;
      await new Promise((go) => setTimeout(go, 10 + 40 * Math.random()));
      if ((await client.multi().set("count", next).exec())?.[0][1] === "OK") confirmed.push(next);
    } catch {}
  }
}
Promise.all(hosts.map(add)).then(() => process.stdout.write(JSON.stringify(confirmed), () => process.exit()));
"""

fleet = start_fleet(3, 3)
settle(fleet)
app = spawn(["node", "-e", APP, DURABLE, *[address(it % 3) for it in range(12)]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
time.sleep(2)
if CONTROL:
    time.sleep(10)
else:
    for _ in range(3):
        code, said = fleet.run("restart")
        need(code == 0, said)
time.sleep(3)
confirmed = need(json.loads(app.communicate(timeout=60)[0]), "nothing was confirmed")
again = sum(times - 1 for times in Counter(confirmed).values())
count = int(answered(settled(0, "GET", "count")))
finish(again or count < len(confirmed), f"{len(confirmed)} additions were confirmed, {again} wrote a number again, and the counter is {count}")
