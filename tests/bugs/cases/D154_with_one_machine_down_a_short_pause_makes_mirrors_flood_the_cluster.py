"""P62: with three machines, one can be lost, and every shard commits meanwhile. P45 and "Size the machines": a machine
needs room for `max_memory`, and for its share of a lost machine's data.

Trigger: one machine of three is down, and 4 MiB have since been written to each shard. Another machine's workers then pause
for 0.3 s. The links carry 1 Gbit/s, and are all but idle. The cluster holds 13 MB.

--control leaves the third machine running, and keeps the writes and the pause.
"""

import itertools
import os
import random
import signal
import threading
import time

from rig.case import CONTROL, finish_timed, no_scene, until
from rig.client import Err, durable
from rig.cluster import Fleet, settle
from rig.network import link_speed
from rig.processes import signal_all
from rig.servers import Etcd
from rig.slots import key_on

SHARDS, PAUSE = 128, 0.3
fleet = Fleet("fleet", 3, {"max_memory": "256MiB"}, shards=SHARDS, copies=2, workers=2, etcd=[Etcd().start().url]).start()
settle(fleet)
if not CONTROL:
    fleet.lose(2)
    until(lambda: not fleet.shards_on(2) and fleet.status()["worldline"] > 1, 20)
    time.sleep(2)
keys, value, writer = [key_on(shard, SHARDS) for shard in range(SHARDS)], os.urandom(100_000), durable(0)
for _ in range(44):
    for first in range(0, SHARDS, 16):
        if writer.many([("SET", key, value) for key in keys[first : first + 16]]) != ["OK"] * 16:
            no_scene("a write failed before the pause")
link_speed([0, 1, 2], 1000)
time.sleep(2)

answers = []


def count():
    try:
        client = durable(0)
        for _ in range(3000):
            reply = client("INCR", f"counter:{random.randrange(1000)}")
            answers.append((time.time(), reply))
            time.sleep(0.01)
    except OSError:
        pass


threading.Thread(target=count, daemon=True).start()
time.sleep(1)
worldline, before, workers = fleet.status()["worldline"], [fleet.workers_mib(node) for node in (0, 1)], fleet.pids(1, "worker")
paused = time.time()
signal_all(workers, signal.SIGSTOP)
time.sleep(PAUSE)
signal_all(workers, signal.SIGCONT)
resumed, peak = time.time(), before
if resumed - paused > PAUSE + 0.1:
    no_scene("the pause lasted for nearly a lease")
for _ in range(60):
    time.sleep(0.2)
    peak = [max(old, fleet.workers_mib(node)) for node, old in enumerate(peak)]

times = [resumed, *(at for at, reply in answers if at > resumed and isinstance(reply, int)), time.time()]
silence, errors = max(later - earlier for earlier, later in itertools.pairwise(times)), sum(isinstance(reply, Err) for _, reply in answers)
rollbacks, growth = fleet.status()["worldline"] - worldline, max(now - then for now, then in zip(peak, before))
finish_timed(
    growth > 256 or errors > 0 or rollbacks > 0,
    f"after a pause of {PAUSE} s, nodes with max_memory of 256 MiB went from {before} to {peak} MiB; "
    f"the longest wait for a commit was {silence:.1f} s, with {errors} errors and {rollbacks} rollbacks",
)
