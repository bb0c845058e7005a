"""A commit stall of 2 s makes default redis-py's `blpop(key, 4)` lose a confirmed job, with no error to anybody.

Promise: a blocking pop gives each element to one client (P79).

Trigger: a job comes late in the wait, while the coordinator is paused. Its pop waits for the commit. redis-py hangs up after 5 s, and
sends BLPOP again. The control has no stall.
"""

import os
import signal
import time
from functools import partial

import redis
from rig.case import CONTROL, finish, in_background, need, until
from rig.client import DURABLE, PORT, Client
from rig.cluster import Cluster, start

cluster = start(Cluster("a", "--shards", 4, "--workers", 2))
coordinator, ports = cluster.pids("coordinator")[0], {"durable": DURABLE, "session": PORT}
got: dict[str, object] = {}
pushed: dict[str, object] = {}


def consume(name: str) -> None:
    try:
        got[name] = redis.Redis(port=ports[name]).blpop([name], 4)
    except redis.RedisError as error:
        got[name] = error


def produce(name: str) -> None:
    pushed[name] = Client(DURABLE)("RPUSH", name, "job")


def miscounted() -> list[str]:
    return [name for name in ports if isinstance(got[name], tuple | list) + Client(DURABLE)("LLEN", name) != 1]


threads = [in_background(partial(consume, name)) for name in ports]
time.sleep(3.6)
if not CONTROL:
    os.kill(coordinator, signal.SIGSTOP)
threads += [in_background(partial(produce, name)) for name in ports]
time.sleep(2)
os.kill(coordinator, signal.SIGCONT)
need(until(lambda: not any(thread.is_alive() for thread in threads), 40), "the clients did not finish")
need(set(pushed.values()) == {1} and cluster.healthy(), f"the pushes were not confirmed: {pushed}")
finish(not until(lambda: not miscounted(), 10), f"ports whose confirmed job was lost or doubled: {miscounted()}; blpop gave {got}")
