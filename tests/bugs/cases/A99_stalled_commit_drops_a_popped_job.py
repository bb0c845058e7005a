"""Promise: "A blocking pop gives each element to one client" (P79). Without a token one is lost only "if its client or gateway dies between
the pop and the reply", and a blocking command's wait "counts toward no timeout of the gateway's" (docs/clients.md, Blocking commands).

Trigger: commits stall for four seconds, here because the coordinator is paused. Nothing dies, no connection breaks, and there is no
rollback. Each consumer on the durable port whose `BLPOP jobs 0` pops in that time gets `INDOUBT`. Its pop then commits, so a job whose
push was confirmed is given to nobody. The control's stall lasts a second.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, in_background, need, no_scene, until
from rig.client import DURABLE, Client, Err
from rig.cluster import Cluster, start

JOBS, CONSUMERS = 2000, 20
cluster = start(Cluster("a", "--shards", 4, "--workers", 2))
coordinator, producer, given, errors = cluster.pids("coordinator")[0], Client(DURABLE), [], []
if producer("RPUSH", "jobs", *range(JOBS), *["end"] * 2 * CONSUMERS) != JOBS + 2 * CONSUMERS:
    no_scene("the push failed")


def consume():
    client = Client(DURABLE)
    for _ in range(JOBS):
        reply = client("BLPOP", "jobs", 0)
        if isinstance(reply, Err):
            errors.append(reply.split()[0])
        elif reply[1] == b"end":
            return
        else:
            given.append(reply[1])
            time.sleep(0.02)


consumers = [in_background(consume) for _ in range(CONSUMERS)]
until(lambda: len(given) > JOBS // 10, 20, 0.01)
os.kill(coordinator, signal.SIGSTOP)
time.sleep(1 if CONTROL else 4)
os.kill(coordinator, signal.SIGCONT)
need(until(lambda: not any(consumer.is_alive() for consumer in consumers), 60), "the consumers did not finish")
lost = JOBS - len(set(given)) - sum(job != b"end" for job in producer("LRANGE", "jobs", 0, -1))
finish(
    lost > 0,
    f"{lost} confirmed jobs were given to nobody; errors: {len(errors)} {sorted(set(errors))}; world-line {cluster.status()['worldline']}",
)
