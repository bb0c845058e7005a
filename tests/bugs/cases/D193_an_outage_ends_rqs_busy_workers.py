# Expected to fail: open bug D193.
"""An outage of over 3 s ends rq's busy workers, and the jobs that they had just taken never run.

Promise: rq works unmodified, and "on the durable port a rollback loses no accepted job" (clients/stock/README.md; P244).
Trigger: eight workers with default settings are working off a queue, when their gateway's machine is cut off from the others for 8 s.
No connection of theirs for commands breaks. With --control the cut lasts 1.5 s, which also costs a rollback.
"""

import sys
import time
from pathlib import Path

import redis
import rq  # type: ignore[import-not-found, unused-ignore]
from rig.case import TMP, finish_timed, need, no_scene, until
from rig.client import DURABLE, address
from rig.cluster import start_fleet
from rig.network import cut_off_node_2
from rig.processes import Process, spawn

URL, JOBS, DONE = f"redis://{address(2)}:{DURABLE}/1", 300, Path(TMP, "done")


def start_worker() -> Process:
    return spawn([sys.executable, "-m", "rq.cli", "worker", "--url", URL], f"{TMP}/rq.log")


DONE.mkdir()
fleet = start_fleet(3, 6, etcd=True, copies=2)
queue = rq.Queue(connection=redis.from_url(URL))
workers = [start_worker() for _ in range(8)]
need(until(lambda: rq.Worker.count(queue=queue) == 8, 60), "the workers did not start")
jobs = queue.enqueue_many([queue.prepare_data("os.mkdir", (f"{DONE}/{number}",)) for number in range(JOBS)])
need(until(lambda: (DONE / "20").exists(), 60, 0.01), "no job ran")
cut_off_node_2(fleet)
start_worker()  # As a supervisor would.
if not until(lambda: len(queue) == 0, 90):
    no_scene("the queue was not worked off")
until(lambda: len(list(DONE.iterdir())) == JOBS, 10)
time.sleep(1)
exited = sum(worker.poll() is not None for worker in workers)
unrun = [job for job in jobs if not Path(job.args[0]).exists()]
finish_timed(exited or unrun, f"{exited} of 8 workers exited; the queue is empty, and {len(unrun)} accepted jobs have not run")
