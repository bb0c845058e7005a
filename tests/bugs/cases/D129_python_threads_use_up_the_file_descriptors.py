"""Python's blocking client keeps more connections after each hiccup of a worker, until the game server can open nothing.

Promises: clients/python/README.md ("The blocking client has a connection for each thread that is in a call").
Trigger: 64 threads share one client of a cluster with 16 workers, under the usual limit of 1,024 descriptors. One worker after
another pauses for 0.4 s, which costs no rollback. The pauses may be days apart.

The control has no pauses.
"""

import os
import random
import resource
import signal
import threading
import time
from pathlib import Path

import tidemark
from rig.case import CONTROL, finish, need, no_scene
from rig.client import PORT
from rig.cluster import Cluster

THREADS, WORKERS, LIMIT = 64, 16, 1024
cluster = Cluster("c", "--workers", WORKERS, "--lease-ms", 3000)
need(cluster.start() and cluster.healthy(), "the cluster did not start")
workers, limits = cluster.pids("worker"), resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (LIMIT, limits[1]))
client, end, failure = tidemark.Client(f"redis://127.0.0.1:{PORT}"), time.time() + 60, None


def play(session):
    while time.time() < end:
        session.incr(f"xp:{random.randrange(10000)}")
        time.sleep(0.002)


threads = [threading.Thread(target=play, args=(client.session(),), daemon=True) for _ in range(THREADS)]
for thread in threads:
    thread.start()
time.sleep(1)
for count, pid in enumerate(workers, 1):
    if not CONTROL:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.4)
    try:
        os.kill(pid, signal.SIGCONT)
    except ProcessLookupError:
        no_scene("a pause lasted so long that its worker was replaced")
    time.sleep(0.2)
    try:
        Path(os.devnull).read_bytes()
    except OSError as error:
        failure = f"after {count} pauses, the program's own open() failed: {error.strerror}"
        break
end = 0
resource.setrlimit(resource.RLIMIT_NOFILE, limits)
for thread in threads:
    thread.join(40)
finish(
    bool(failure),
    f"{failure or 'the program could always open a file'}; with no call under way, "
    f"it holds {len(os.listdir('/proc/self/fd'))} descriptors for {THREADS} threads",
)
