"""After a fault that lasts over 3 s, BullMQ on the durable port runs jobs a second time.

Promise: BullMQ works unmodified, and on the durable port a rollback loses no accepted job and repeats none.
Trigger: the gateway cannot use the database's shard for longer than op_timeout_ms. Here its machine is cut off for 8 s.
  A reboot with one copy, or of the only coordinator, is as long. BullMQ has its default settings.

It needs node with bullmq. With --control the cut lasts 1.5 s. With --valkey it runs against valkey-server, killed for 8 s.
"""

import collections
import subprocess
import threading
import time

from rig.case import TMP, finish_timed, forbid, need, say, sys, until
from rig.client import DURABLE, address
from rig.cluster import start_fleet
from rig.network import cut_off_node_2
from rig.processes import kill_tree, spawn

APP = """
const { Queue, Worker } = require("bullmq");
const connection = { host: process.argv[1], port: Number(process.argv[2]), db: 1 };
const pay = async (job) => { console.log("paid", job.data.player); await new Promise((resolve) => setTimeout(resolve, 1000)); };
const worker = new Worker("rewards", pay, { connection, concurrency: 8 }), queue = new Queue("rewards", { connection });
worker.on("completed", (job) => console.log("done", job.data.player));
for (const it of [worker, queue]) it.on("error", (error) => console.log("error", error.message.split(" ")[0]));
queue.addBulk([0, 1, 2, 3, 4, 5, 6, 7].map((player) => ({ name: "pay", data: { player } })));
"""


def start_valkey():
    return spawn(
        ["valkey-server", "--port", DURABLE, "--dir", TMP, "--appendonly", "yes", "--appendfsync", "always"], stdout=subprocess.DEVNULL
    )


is_valkey, seen = "--valkey" in sys.argv, collections.defaultdict(collections.Counter)
server = start_valkey() if is_valkey else start_fleet(3, 3, etcd=True, copies=2)
app = spawn(["node", "-e", APP, address(2), DURABLE], stdout=subprocess.PIPE, text=True)
threading.Thread(target=lambda: [seen[line.split()[0]].update(line.split()[1:]) for line in app.stdout], daemon=True).start()
need(until(lambda: len(seen["paid"]) == 8, 30, 0.01), "BullMQ did not start its jobs")
if is_valkey:
    kill_tree(server)
    time.sleep(8)
    start_valkey()
else:
    cut_off_node_2(server)
    say("world-line", server.status()["worldline"])
until(lambda: len(seen["done"]) == 8, 95)
twice = sum(count > 1 for count in seen["paid"].values())
forbid(twice, f"{twice} jobs ran twice; errors: {dict(seen['error'])}")
finish_timed(
    len(seen["done"]) < 8,
    f"{len(seen['done'])} of 8 jobs were completed, and {twice} ran twice; errors: {dict(seen['error'])}",
)
