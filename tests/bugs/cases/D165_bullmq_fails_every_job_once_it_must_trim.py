# Expected to fail: open bug D165.
"""After `removeOnComplete` is turned on for a queue with 200,000 finished jobs, BullMQ marks every new job as failed, though it ran.

Promise: BullMQ works unmodified in a numbered database.
Trigger: BullMQ keeps finished jobs by default. A user who sees memory grow then sets removeOnComplete: { count: 1000 }. There is no
fault.

It needs node with bullmq. To save time, the finished jobs are written directly.
With --control there are 5,000 of them. With --valkey it runs against valkey-server.
"""

import json
import subprocess
import time

from rig.case import CONTROL, TMP, finish, sys
from rig.client import DURABLE, Client
from rig.cluster import start_up
from rig.processes import spawn

APP = """
const { Queue, Worker } = require("bullmq");
const connection = { host: "127.0.0.1", port: Number(process.argv[1]), db: 1 }, outcomes = [];
const note = (outcome) => outcomes.push(outcome) == 5 && (console.log(JSON.stringify(outcomes)), process.exit());
new Worker("jobs", async () => {}, { connection, removeOnComplete: { count: 1000 } })
  .on("completed", () => note("completed")).on("failed", (_, error) => note(error.message.slice(0, 17))).on("error", () => {});
new Queue("jobs", { connection }).addBulk(Array(5).fill({ name: "job", data: {} }));
"""
if "--valkey" in sys.argv:
    spawn(["valkey-server", "--port", DURABLE, "--dir", TMP, "--save", ""], stdout=subprocess.DEVNULL)
    time.sleep(1)
else:
    start_up()
client = Client(DURABLE)
client("SELECT", 1)
for first in range(0, 5000 if CONTROL else 200_000, 1000):
    jobs = range(first, first + 1000)
    client.many(
        [["HSET", f"bull:jobs:old{n}", "name", "job", "data", "{}", "finishedOn", n] for n in jobs]
        + [["ZADD", "bull:jobs:completed", n, f"old{n}"] for n in jobs]
    )
outcomes = json.loads(spawn(["node", "-e", APP, DURABLE], stdout=subprocess.PIPE).communicate(timeout=90)[0])
finish(outcomes != ["completed"] * 5, f"five jobs that ran without an error ended as {outcomes}")
