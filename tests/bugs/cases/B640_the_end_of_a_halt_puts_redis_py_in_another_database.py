# Expected to fail: open bug B640.
"""When a halt ends by itself, redis-py is silently back in database 0, and reads and writes there.

Promise: P16, a fault may cost time, but never a right answer. P258 holds back the end of a halt while later commands rest on the connection.
Trigger: a client with one connection uses database 0, and then calls select(3). All but the gateway are paused until a write has failed.

With --control nothing is paused.
"""

import contextlib
import signal

import redis
from rig.case import CONTROL, finish, need, until
from rig.client import DURABLE, PORT, ask
from rig.cluster import start_up
from rig.processes import signal_all

cluster = start_up()
client = redis.Redis("127.0.0.1", PORT, single_connection_client=True)
client.set("gold", 1)
client.select(3)
client.set("gold", 100)
paused = [] if CONTROL else [cluster.process.pid, *cluster.pids("coordinator"), *cluster.pids("worker")]
signal_all(paused, signal.SIGSTOP)
with contextlib.suppress(redis.ResponseError):
    client.incr("logins")
signal_all(paused, signal.SIGCONT)
need(until(lambda: ask("SET", "probe", 1, port=DURABLE) == "OK", 60), "the cluster did not recover")
values = []
for _ in range(5):
    with contextlib.suppress(redis.RedisError):
        values.append(client.get("gold"))
finish(set(values) - {b"100"}, f"gold is 100 in the selected database, and reads gave {values}")
