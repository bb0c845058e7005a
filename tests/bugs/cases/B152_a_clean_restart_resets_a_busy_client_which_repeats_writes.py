"""A clean restart makes default ioredis run writes twice, with no error, if its program is busy when the gateway exits.

Promise: a node that stops answers every command that it has started, so a stock client has nothing to repeat (P167).
Trigger: each tick of a program takes 0.8 s, and pushes 1.5 kB every 0.1 s. Its node is stopped and started, up to three times.
With --control the program pushes as often, but lets its event loop run in between. With --variant small a push has 10 bytes.
"""

import sys

from rig.case import CONTROL, finish_timed, forbid, need, until
from rig.client import DURABLE, Client
from rig.cluster import start_up
from rig.processes import spawn
from rig.restarts import Restart

APP = """
const [, port, size, pushes] = process.argv, client = new (require("ioredis"))(Number(port)).on("error", () => {});
const work = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
let id = 0;
setInterval(() => {
  for (let push = 0; push < pushes; push++, work()) client.rpush("jobs", `${++id} ${"x".repeat(size)}`).catch(() => {});
}, 20);
"""

cluster = start_up()
spawn(["node", "-e", APP, DURABLE, 10 if "--small" in sys.argv else 1500, 1 if CONTROL else 8])


def await_pushes() -> None:
    before = Client(DURABLE)("LLEN", "jobs")
    need(until(lambda: Client(DURABLE)("LLEN", "jobs") > before + 18, 60), "the client does not push")


await_pushes()
for restarts in range(1, 4):
    restart = Restart(cluster)
    await_pushes()
    jobs = [int(job.split()[0]) for job in Client(DURABLE)("LRANGE", "jobs", 0, -1)]
    if twice := sorted({job for job in jobs if jobs.count(job) > 1}):
        forbid(not restart.ran_out_of_time, f"these pushes ran twice: {twice}")
        finish_timed(True, f"after {restarts} restarts, these pushes ran twice: {twice}")
finish_timed(False, f"each of {len(jobs)} pushes ran once")
