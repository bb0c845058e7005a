"""A fault of over 3 s ends the process of a socket.io server that uses the Redis adapter, and so drops all its players.

Promise: socket.io's adapter works unmodified.
Trigger: the server broadcasts while its gateway's machine is cut off for 8 s. It listens for `error` events, as the manual asks.

It needs node with socket.io, its Redis adapter and ioredis.
With --control the cut lasts 1.5 s. With --valkey it runs against valkey-server, killed for 8 s.
"""

import subprocess
import time
from pathlib import Path

from rig.case import TMP, finish_timed, need, sys, until
from rig.client import DURABLE, Client, address
from rig.cluster import start_fleet
from rig.network import cut_off_node_2
from rig.processes import kill_tree, spawn

APP = """
const Redis = require("ioredis"), { Server } = require("socket.io"), { createAdapter } = require("@socket.io/redis-adapter");
const connect = () => new Redis({ host: process.argv[1], port: Number(process.argv[2]), db: 1 }).on("error", () => {});
const server = new Server({ adapter: createAdapter(connect(), connect()) });
setInterval(() => server.emit("news"), 100);
"""


def start_valkey():
    return spawn(["valkey-server", "--port", DURABLE, "--dir", TMP], stdout=subprocess.DEVNULL)


is_valkey = "--valkey" in sys.argv
server = start_valkey() if is_valkey else start_fleet(3, 3, etcd=True, copies=2)
time.sleep(1)
app = spawn(["node", "-e", APP, address(2), DURABLE], log=f"{TMP}/app.out")
need(until(lambda: Client(DURABLE, address(2))("PUBSUB", "NUMPAT") == 1, 20), "the adapter did not subscribe")
if is_valkey:
    kill_tree(server)
    time.sleep(8)
    start_valkey()
else:
    cut_off_node_2(server)
has_exited = until(lambda: app.poll() is not None, 5)
why = [line.strip() for line in Path(f"{TMP}/app.out").read_text().splitlines() if "INDOUBT" in line][:1]
finish_timed(has_exited, f"the socket.io server exited with status {app.poll()}: {why}" if has_exited else "the socket.io server lives")
