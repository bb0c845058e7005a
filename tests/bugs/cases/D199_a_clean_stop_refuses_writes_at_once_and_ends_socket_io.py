"""A clean stop of its node ends the process of a socket.io server whose broadcasts have 2 kB. It gets INDOUBT at once.

Promise: socket.io's adapter works unmodified (P244), and INDOUBT comes only after op_timeout_ms (P38).
Trigger: the node is stopped and started while the server broadcasts every 100 ms. With --control a broadcast has 10 bytes.
"""

import time
from pathlib import Path

from rig.case import CONTROL, TMP, finish_timed, need, until
from rig.client import DURABLE, Client
from rig.cluster import start, start_up
from rig.processes import spawn

APP = """
const Redis = require("ioredis"), { Server } = require("socket.io"), { createAdapter } = require("@socket.io/redis-adapter");
const connect = () => new Redis({ port: Number(process.argv[1]), db: 1 }).on("error", () => {});
const server = new Server({ adapter: createAdapter(connect(), connect()) });
setInterval(() => server.emit("news", "x".repeat(process.argv[2])), 100);
"""

cluster = start_up()
app = spawn(["node", "-e", APP, DURABLE, 10 if CONTROL else 2000], log=f"{TMP}/app.out")
need(until(lambda: Client(DURABLE)("PUBSUB", "NUMPAT") == 1, 20), "the adapter did not subscribe")
time.sleep(1)
cluster.stop()
start(cluster)
has_exited = until(lambda: app.poll() is not None, 3)
output = Path(f"{TMP}/app.out").read_text()
why = [line.strip() for line in output.splitlines() if "INDOUBT" in line][:1]
need(why or not has_exited, "the socket.io server exited for another reason")
finish_timed(has_exited, f"the socket.io server exited: {why}" if has_exited else "the socket.io server lives")
