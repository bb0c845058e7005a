"""In a commit stall, default redis-py silently repeats a BLMOVE or XREADGROUP that found its job at once, so one call takes several.

Promise: the gateway is never silent for so long that redis-py resends a write (P98), and each element goes to one client (P79, P80).

Trigger: the queues have jobs, the calls ask to wait for ever, and the coordinator is paused for 7 s. The control has no pause.
"""

import os
import signal
import time
from collections.abc import Callable
from functools import partial

import redis
from rig.case import CONTROL, finish, in_background, need, until
from rig.client import DURABLE, Client
from rig.cluster import start_up

cluster = start_up()
coordinator, client = cluster.pids("coordinator")[0], Client(DURABLE)
client("RPUSH", "{q}jobs", 1, 2, 3, 4)
client.many([("XADD", "stream", number, "job", number) for number in range(1, 5)])
client("XGROUP", "CREATE", "stream", "group", 0)
mover, reader = redis.Redis(port=DURABLE), redis.Redis(port=DURABLE)
need(mover.ping() and reader.ping(), "the clients did not connect")
got: dict[str, object] = {}


def take(name: str, ask: Callable[[], object]) -> None:
    try:
        got[name] = ask()
    except redis.RedisError as error:
        got[name] = str(error)[:30]


if not CONTROL:
    os.kill(coordinator, signal.SIGSTOP)
time.sleep(0.05)
in_background(partial(take, "move", lambda: mover.blmove("{q}jobs", "{q}active", 0)))
in_background(partial(take, "group", lambda: reader.xreadgroup("group", "me", {"stream": ">"}, count=1, block=0, noack=True)))
time.sleep(7)
os.kill(coordinator, signal.SIGCONT)
need(until(lambda: len(got) == 2, 40) and cluster.healthy(), "the calls did not end")
moved = client("LRANGE", "{q}active", 0, -1)
unread = len(client("XREADGROUP", "GROUP", "group", "other", "STREAMS", "stream", ">")[0][1])
finish(len(moved) > 1 or unread < 3, f"one BLMOVE moved {moved}, and one XREADGROUP COUNT 1 NOACK took {4 - unread}; they gave {got}")
