# Expected to fail: open bug D256.
"""Default node-redis stays halted for as long as each of its commands has 1 KiB or more.

Promise: before SESSION BEGIN, a halt ends by itself (P30).
Trigger: on the session port, a write gets OOM. The memory is freed, and the program saves a document of 2 kB every half second,
for longer than any of the gateway's timers. With --control the document is short.
"""

import subprocess

from rig.case import CONTROL, finish_timed, need
from rig.client import DURABLE, PORT, ask
from rig.cluster import start_up
from rig.processes import spawn

APP = """
const [port, bytes] = process.argv.slice(1), { setTimeout: sleep } = require("timers/promises");
require("redis").createClient({ url: `redis://127.0.0.1:${port}` }).on("error", () => {}).connect().then(async (client) => {
  let reply;
  do reply = await client.rPush("filler", "x".repeat(500000)).catch((error) => error.message);
  while (Number.isInteger(reply));
  console.log(reply);
  await require("events").once(process.stdin.resume(), "end");
  for (let tries = 0; tries < 30 && reply !== "OK"; tries++, await sleep(500))
    reply = await client.set("document", "x".repeat(+bytes)).catch((error) => error.message);
  console.log(reply);
  process.exit();
});
"""

start_up("--max-memory", "8MiB")
app = spawn(["node", "-e", APP, PORT, 20 if CONTROL else 2000], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(app.stdout and app.stdout.readline().startswith("OOM"), "no write got OOM")
need(ask("DEL", "filler", port=DURABLE) == 1, "the memory was not freed")
reply = need(app.communicate(timeout=120)[0].strip(), "the program said nothing")
finish_timed(reply != "OK", f"its last write got {reply}")
