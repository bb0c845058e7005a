"""A write of a BullMQ producer that died in an outage runs long afterwards, and replaces its successor's confirmed write.

Promise: a gateway that was cut off drops a write whose client has hung up (docs/contract.md, Ports for stock clients), and the commands of
BullMQ and socket.io "time out as usual once their client has hung up" (clients/stock/README.md).

Trigger: its gateway is cut off. It saves a value, and its machine dies. Its successor saves a newer value through another
gateway. Ten seconds later the cut ends.
With --control only its process dies, after adding 1 MB of jobs. With --backlog that is 160 MB, so that its hang-up lies behind unread input.
"""

import signal
import sys
import time

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import DURABLE, address, call, settled
from rig.cluster import start_fleet
from rig.network import cut, heal, nft
from rig.processes import kill_tree, spawn

APP = """
const Redis = require("ioredis"), { Queue } = require("bullmq");
const [host, port, key, megabytes] = process.argv.slice(1);
const redis = new Redis({ host, port: Number(port), maxRetriesPerRequest: null }).on("error", () => {});
const queue = new Queue(`{${key}}`, { connection: redis });
process.on("SIGUSR2", () => {
  redis.set(key, "old").catch(() => {});
  for (let count = 0; count < 10 * megabytes; count++) queue.add("job", { text: "x".repeat(100000) }).catch(() => {});
});
queue.add("job", {}).then(() => redis.set(key, "first"));
"""


def start_app(key, megabytes):
    app = spawn(["node", "-e", APP, address(2), DURABLE, key, megabytes], log=f"{TMP}/{key}.out")
    need(until(lambda: call(0, "GET", key) == b"first", 20), "the server did not start")
    return app


fleet = start_fleet(3, 3, etcd=True, copies=2)
is_silent = not CONTROL and "--backlog" not in sys.argv
app = start_app("save", 1 if CONTROL else 0 if is_silent else 160)
cut([2], [0, 1])
time.sleep(3)
app.send_signal(signal.SIGUSR2)
time.sleep(5)
if is_silent:
    nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; ip daddr {address(2)} tcp dport {DURABLE} drop; }}; }}")
kill_tree(app)
need(settled(0, "SET", "save", "new") == "OK", "the newer value was not confirmed")
time.sleep(10)
nft("flush chain ip cut on_output") if is_silent else heal()
need(fleet.healthy(40), "the cluster did not recover")
until(lambda: call(0, "GET", "save") == b"old", 5)
value = settled(0, "GET", "save")
finish(value == b"old", f"the last confirmed value was 'new', and the key holds {value}")
