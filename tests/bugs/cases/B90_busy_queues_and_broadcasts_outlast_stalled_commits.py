"""BullMQ and socket.io's adapter, both at work, meet no error while commits stall. Another ioredis client is answered in time.

Promise: both work unmodified, and on the durable port no job is lost or repeated. Other commands end within about op_timeout_ms.
Trigger: the only coordinator is paused for 12 s, and every worker is killed meanwhile. The adapter uses node-redis.

It needs node with bullmq, socket.io, its Redis adapter and node-redis. With --control there is no fault.
"""

import json
import os
import signal
import subprocess
import time

from rig.case import CONTROL, finish_timed, forbid, need, no_scene
from rig.client import DURABLE
from rig.cluster import Cluster
from rig.processes import spawn

APP = """
const { Queue, Worker } = require("bullmq"), Redis = require("ioredis"), { createClient } = require("redis");
const { Server } = require("socket.io"), { createAdapter } = require("@socket.io/redis-adapter");
const { setTimeout: sleep } = require("timers/promises");
const connection = { host: "127.0.0.1", port: Number(process.argv[1]), db: 1 }, ran = [], adds = [], errors = [];
const connect = () => createClient({ socket: connection, database: 1 }).on("error", () => {}).connect();
const note = (error) => errors.push(error.message.split(" ")[0]);
const worker = new Worker("jobs", async (job) => { ran.push(job.data); await sleep(100); }, { connection, concurrency: 20, lockDuration: 600000 });
const queue = new Queue("jobs", { connection }).on("error", note), other = new Redis(connection);
let done = 0, timeouts = 0;
worker.on("error", note).on("completed", () => ++done == 10 && console.log("working"));
Promise.all([connect(), connect()]).then((clients) => {
  const server = new Server({ adapter: createAdapter(...clients) });
  const load = setInterval(() => {
    server.emit("news");
    adds.push(queue.add("job", adds.length + 1).catch(note));
    other.incr("visits").catch(() => timeouts++);
  }, 50);
  process.stdin.resume().on("end", async () => {
    clearInterval(load);
    await Promise.all(adds);
    while (done < adds.length && !errors.length) await sleep(50);
    console.log(JSON.stringify({ added: adds.length, ran, errors: [...new Set(errors)], timeouts }));
    process.exit();
  });
});
"""
cluster = Cluster("cluster", "--nodes", 3, "--copies", 2, "--workers", 3, "--shards", 6)
need(cluster.start() and cluster.healthy(), "the cluster did not start")
app = spawn(["node", "-e", APP, DURABLE], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
need(app.stdout.readline() == "working\n", "BullMQ did not start its jobs")
if not CONTROL:
    (coordinator,), workers = cluster.pids("coordinator"), cluster.pids("worker")
    os.kill(coordinator, signal.SIGSTOP)
    time.sleep(6)
    for worker in workers:
        os.kill(worker, signal.SIGKILL)
    time.sleep(6)
    os.kill(coordinator, signal.SIGCONT)
    if not cluster.healthy(60):
        no_scene("the cluster did not recover in a minute")
said = app.communicate(timeout=90)[0]
if app.returncode:
    finish_timed(True, f"the application exited with status {app.returncode}")
seen = json.loads(said)
ran = seen.pop("ran")
is_exact = sorted(ran) == list(range(1, seen["added"] + 1))
forbid(len(ran) > len(set(ran)) or not (is_exact or seen["errors"]), f"{len(ran)} runs of {len(set(ran))} jobs; {seen}")
finish_timed(
    seen["errors"] or not (CONTROL or seen["timeouts"]),
    f"{len(ran)} runs of {len(set(ran))} jobs; {seen}",
)
