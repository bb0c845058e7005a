"""Once a BullMQ backlog reaches max_memory, its workers can finish no job, so the memory is never freed.

Promise: BullMQ works unmodified, P45 (at the memory limit, deleting works).
Trigger: producers outrun workers until one gets OOM. There is no fault.

The script here is a stand-in for BullMQ's. With --bullmq the real library is used, which needs node.
With --control the backlog stops short of the limit. With --valkey it runs against valkey-server.
"""

import subprocess
import time

from rig.case import CONTROL, TMP, finish, need, no_scene, sys
from rig.client import DURABLE, Client, answered
from rig.cluster import Cluster
from rig.processes import spawn

BULLMQ = """
const { Queue, Worker } = require("bullmq"); const [port, most] = process.argv.slice(1).map(Number);
const connection = { host: "127.0.0.1", port, db: 1 }, sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
let [added, done, refused, isSlow] = [0, 0, 0, true];
const work = async () => { while (isSlow) await sleep(20); };
new Worker("jobs", work, { connection, concurrency: 4, removeOnComplete: { count: 0 } }).on("completed", () => done++).on("error", () => {});
(async () => {
  const queue = new Queue("jobs", { connection });
  while (added < most && refused < 20) await queue.add("job", "x".repeat(20000)).then(() => added++, () => (refused++, sleep(30)));
  isSlow = false;
  for (let waits = 0; waits < 700 && done < added; waits++) await sleep(100);
  console.log(added + " " + done); process.exit();
})();
"""
FINISH = "redis.call('DEL', KEYS[1]) redis.call('XADD', 'events', 'MAXLEN', 100, '*', 'completed', KEYS[1]) return 1"

if "--valkey" in sys.argv:
    spawn(["valkey-server", "--port", DURABLE, "--dir", TMP, "--save", "", "--maxmemory", "16mb"], stdout=subprocess.DEVNULL)
    time.sleep(1)
else:
    need(Cluster("cluster", "--shards", 2, "--workers", 1, "--max-memory", "16MiB").start(), "the cluster did not start")
most = 400 if CONTROL else 3000
if "--bullmq" in sys.argv:
    added, done = map(int, spawn(["node", "-e", BULLMQ, DURABLE, most], stdout=subprocess.PIPE).communicate(timeout=115)[0].split())
else:
    client, added, refused = Client(DURABLE), 0, 0
    client("SELECT", 1)
    while added < most and refused < 20:
        if client("HSET", f"job:{added}", "data", "x" * 20000) == 1:
            added += 1
        else:
            refused += 1
            time.sleep(0.03)
    done = sum(answered(client("EVAL", FINISH, 1, f"job:{job}")) == 1 for job in range(added))
if added == 3000:
    no_scene("the limit was not reached")
finish(done < added, f"workers finished {done} of {added} accepted jobs, each of which would free 20 KB")
