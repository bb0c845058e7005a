"""With the manual's settings for the session port, node-redis 6 drops a debit that has waited 5 s for the socket, and then sends the credit behind it.

Promise: 2, a session's surviving operations are 1..k of those that it issued. clients/stock/README.md gives settings that make node-redis such a
session, and the case runs that page's code. There is no fault, no connection breaks, and `SESSION WAIT` says that all is committed.

Trigger: the application queues more writes than can be sent in 5 s. Behind them it sends a debit, and three seconds later its credit.

With --control the writes are the same, and the client is also given `commandOptions: { timeout: undefined }`.
"""

import os
import re
import subprocess
from pathlib import Path

from rig.case import CONTROL, PROJECT, TMP, TOOLS, finish, need, say
from rig.client import DURABLE, PORT, Client
from rig.cluster import start_up

APP = """
const client = await connect("127.0.0.1", Number(process.argv[2])), save = Buffer.alloc(10000, "x");
const send = (...words) => client.sendCommand(words).catch((error) => words[0] == "SET" || console.log(words[0], "failed:", error.message));
await send("MSET", "{a}ann", "100", "{a}bob", "0");
for (let n = 0; n < 250000; n++) send("SET", `save:${n % 1000}`, save);
send("DECRBY", "{a}ann", "30");
await new Promise((done) => setTimeout(done, 3000));
await send("INCRBY", "{a}bob", "30");
console.log("SESSION WAIT gave", await send("SESSION", "WAIT", "5000"), "of", await send("SESSION", "INFO"));
process.exit(0);
"""

start_up()
page = Path(PROJECT, "clients/stock/README.md").read_text().split("## On the session port")[1]
connect = re.search(r"### node-redis.*?```js\n(.*?)```", page, re.DOTALL)[1]
if CONTROL:
    connect = connect.replace("createClient({", "createClient({ commandOptions: { timeout: undefined },")
Path(f"{TMP}/app.mjs").write_text(connect + APP)
os.symlink(f"{TOOLS}/stock/node_modules", f"{TMP}/node_modules")
done = subprocess.run(["node", f"{TMP}/app.mjs", str(PORT)], capture_output=True, text=True, timeout=200, check=False)
say(" ".join((done.stdout + done.stderr).split())[:500])
ann, bob = map(int, need(Client(DURABLE)("MGET", "{a}ann", "{a}bob"), "nothing can be read"))
finish(ann + bob > 100, f"of 100 gold, ann has {ann} and bob has {bob}")
