# Expected to fail: open bug D721.
"""Beside another client's bulk load, a pause of the gateway for a second and a half ends a socket.io server.

Promise: socket.io's and BullMQ's commands wait out an outage (P310), and a gateway's limits cost other clients nothing (P67). Only a "long
pipeline" may be refused at once (contract, Ports for stock clients).
Trigger: the server broadcasts 4 kB a hundred times a second. Another program pipelines reads on four connections to the same gateway.

It needs node with socket.io, its Redis adapter and ioredis.
--control leaves out the other program. With --cut the gateway's machine is cut off instead.
"""

import signal
import sys
import time
from pathlib import Path

from rig.case import CONTROL, TMP, finish_timed, need, until
from rig.client import DURABLE, FAST, address, call
from rig.cluster import start_fleet
from rig.network import cut, heal
from rig.processes import signal_all, spawn

APP = """
const Redis = require("ioredis"), { Server } = require("socket.io"), { createAdapter } = require("@socket.io/redis-adapter");
const connect = () => new Redis({ host: process.argv[1], port: Number(process.argv[2]), db: 1 }).on("error", () => {});
const server = new Server({ adapter: createAdapter(connect(), connect()) });
setInterval(() => server.emit("news", "x".repeat(4000)), 10);
"""

fleet = start_fleet(3, 6)
gateway = fleet.pids(2, "gateway")
app = spawn(["node", "-e", APP, address(2), DURABLE], log=f"{TMP}/app.out")
need(until(lambda: call(2, "PUBSUB", "NUMPAT") == 1, 20), "the adapter did not subscribe")
if not CONTROL:
    spawn(["valkey-benchmark", "-h", address(2), "-p", FAST, "-c", 4, "-P", 10_000, "-n", 500_000_000, "-r", 1000, "-t", "get"], f"{TMP}/load.out")
for _ in range(3):
    if until(lambda: app.poll() is not None, 2.5):
        break
    cut([2], [0, 1]) if "--cut" in sys.argv else signal_all(gateway, signal.SIGSTOP)
    time.sleep(1.5)
    heal() if "--cut" in sys.argv else signal_all(gateway, signal.SIGCONT)
has_exited = until(lambda: app.poll() is not None, 2)
why = [line.strip()[:70] for line in Path(f"{TMP}/app.out").read_text().splitlines() if "INDOUBT" in line][:1]
finish_timed(has_exited, f"the socket.io server exited with status {app.poll()}: {why}" if has_exited else "the socket.io server lives")
