"""A stop takes no more commands behind a debit that has yet to commit. That is lost, and default ioredis sends its credit again.

Promise: before SESSION BEGIN, a client that reconnects unseen makes no gap (P96, P8).
Trigger: commits stall during a clean stop. The client sends a debit in its third second, and the credit in its fifth, before the debit
has a reply. Then the node is killed. With --control the credit follows at once.
"""

import signal
import subprocess
import time

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import DURABLE, PORT, Client
from rig.cluster import start, start_up
from rig.processes import signal_all, spawn

APP = """
const client = new (require("ioredis"))(Number(process.argv[1])).on("error", () => {});
let hasFailed = false;
const write = (key) => hasFailed ? console.log("late") : client.set(key, "x".repeat(2000)).catch(() => (hasFailed = true));
const end = () => client.ping().finally(() => process.exit());
require("readline").createInterface({ input: process.stdin }).on("line", write).on("close", end);
"""

cluster = start_up()
# The supervisor would replace a paused coordinator.
paused = [cluster.process.pid, *cluster.pids("coordinator")]
app = spawn(["node", "-e", APP, PORT], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
print("earlier", file=app.stdin, flush=True)
need(until(lambda: Client(DURABLE)("EXISTS", "earlier") == 1, 20), "the client did not write")
cluster.process.terminate()
time.sleep(2.5)
signal_all(paused, signal.SIGSTOP)
print("debit", file=app.stdin, flush=True)
time.sleep(0 if CONTROL else 2)
print("credit", file=app.stdin, flush=True)
time.sleep(5 if CONTROL else 3)
cluster.kill()
start(cluster)
if "late" in app.communicate(timeout=60)[0]:
    no_scene("the debit had its reply before the credit was sent")
debit, credit = (Client(DURABLE)("EXISTS", key) for key in ("debit", "credit"))
finish((debit, credit) == (0, 1), f"{debit} debit and {credit} credit are committed")
