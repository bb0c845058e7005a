"""A clean restart makes default ioredis on the durable port commit a credit whose debit never ran.

Promise: a stop leaves a client nothing to repeat, and refuses ioredis nothing unless it has a backlog (P167).
Trigger: the node is stopped and started while a client sends a debit and its credit together every 20 ms, about 2 kB in all.
With --control each trade has about 100 bytes.
"""

import subprocess
import time

from rig.case import CONTROL, finish_timed, forbid, need, until
from rig.client import DURABLE, Client
from rig.cluster import start, start_up
from rig.processes import spawn

APP = """
const client = new (require("ioredis"))(Number(process.argv[1])).on("error", () => {}), note = "x".repeat(process.argv[2]);
let id = 0;
const noteIfLate = (sent) => () => Date.now() - sent > 2000 && console.log("late");
const trade = () => Promise.all([client.hset("debits", ++id, note), client.hset("credits", id, note)]).catch(noteIfLate(Date.now()));
const load = setInterval(trade, 20);
process.stdin.resume().on("end", () => (clearInterval(load), client.ping().finally(() => process.exit())));
"""

cluster = start_up()
app = spawn(["node", "-e", APP, DURABLE, 10 if CONTROL else 1000], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
need(until(lambda: Client(DURABLE)("HLEN", "credits") > 20, 20), "the client did not trade")
cluster.stop()
start(cluster)
time.sleep(3)
has_timed_out = b"late" in app.communicate(timeout=30)[0]
credits, debits = (set(map(int, Client(DURABLE)("HKEYS", key))) for key in ("credits", "debits"))
forbid(credits - debits and not has_timed_out, f"these credits are committed with no debit: {sorted(credits - debits)}")
finish_timed(credits - debits, f"{len(debits)} debits and {len(credits)} credits are committed; with no debit: {sorted(credits - debits)}")
