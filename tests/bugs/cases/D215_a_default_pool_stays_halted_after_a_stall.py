"""After one stall, a default redis-py client on the session port gets HALTED for ever.

Promise: before SESSION BEGIN, a halt ends by itself (P30).
Trigger: all but the gateway are paused until a write has failed. With --control nothing is paused.
"""

import contextlib
import signal

import redis
from rig.case import CONTROL, finish_timed, forbid, need, until
from rig.client import DURABLE, PORT, ask
from rig.cluster import start_up
from rig.processes import signal_all

cluster = start_up()
client = redis.Redis("127.0.0.1", PORT)
client.set("gold", 100)
paused = [] if CONTROL else [cluster.process.pid, *cluster.pids("coordinator"), *cluster.pids("worker")]
signal_all(paused, signal.SIGSTOP)
with contextlib.suppress(redis.ResponseError):
    client.incr("logins")
signal_all(paused, signal.SIGCONT)
need(until(lambda: ask("MSET", "gold", 100, "logins:other", 1, port=DURABLE) == "OK", 60), "the cluster did not recover")
errors = []
for _ in range(10):
    try:
        forbid(client.get("gold") != b"100", "a read gave a wrong value")
    except redis.RedisError as error:
        errors.append(str(error))
forbid(ask("GET", "logins", port=DURABLE) == b"2", "the write ran twice")
finish_timed(errors, f"after the stall, {len(errors)} of 10 reads failed: {errors[:1]}")
