# Expected to fail: open bug D199.
"""In a clean stop, redis-py gets INDOUBT at once if it goes on writing values of 2 kB.

Promise: INDOUBT comes only after op_timeout_ms (P38).
Trigger: the node is stopped while the client writes, and rests for 0.6 s after each reply. With --control a value has 10 bytes.
"""

import time

import redis
from rig.case import CONTROL, finish_timed
from rig.client import DURABLE
from rig.cluster import start_up

cluster = start_up()
client, value = redis.Redis("127.0.0.1", DURABLE), "x" * (10 if CONTROL else 2000)
client.set("k", value)
cluster.process.terminate()
while True:
    sent = time.monotonic()
    try:
        client.set("k", value)
    except redis.ConnectionError:
        finish_timed(False, "the connection closed with no refusal")
    except redis.ResponseError as error:
        finish_timed(True, f"after {time.monotonic() - sent:.1f} s a write got {error}")
    time.sleep(0.6)
