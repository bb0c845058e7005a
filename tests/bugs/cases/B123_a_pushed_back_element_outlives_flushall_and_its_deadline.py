"""What is pushed back for a consumer that has left outlives a confirmed FLUSHALL or DEL, loses its deadline, and comes back out of order.

Promise: a confirmed FLUSHALL has removed every earlier key for good (P42), a key lives no longer than its deadline (P43), and the
operations on a key are linearizable (P19).

Trigger: the coordinator is paused for 2 s, so pops wait for their commit. Meanwhile another client deletes, and the consumers hang up.
In the control they stay and read their replies.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, forbid, need
from rig.client import DURABLE, Client, Command, answered
from rig.cluster import start_up

cluster = start_up()
coordinator, client = cluster.pids("coordinator")[0], Client(DURABLE)


def stall(pops: list[Command], other: Command) -> object:
    consumers = [Client(DURABLE) for _ in pops]
    os.kill(coordinator, signal.SIGSTOP)
    for consumer, pop in zip(consumers, pops, strict=True):
        time.sleep(0.05)
        consumer.send(pop)
    time.sleep(0.05)
    client.send(other)
    time.sleep(1.5)
    for consumer in [] if CONTROL else consumers:
        consumer.file.close()
        consumer.socket.close()
        time.sleep(0.05)
    os.kill(coordinator, signal.SIGCONT)
    reply = client.read()
    time.sleep(3)
    return reply


client("RPUSH", "flushed", 1, 2, 3)
need(stall([("BLPOP", "flushed", 1)], ("FLUSHALL",)) == "OK", "the flush was not confirmed")
left = answered(client("KEYS", "*"))
forbid(left, f"after FLUSHALL there is {left}")
client.many([("RPUSH", "timed", 1), ("EXPIRE", "timed", 100), ("RPUSH", "deleted", 1, 2), ("RPUSH", "ordered", 1, 2, 3, 4)])
pops: list[Command] = [("BLPOP", key, 1) for key in ("timed", "deleted", "ordered", "ordered", "ordered")]
need(stall(pops, ("DEL", "deleted")) == 1, "the removal was not confirmed")
ttl, exists, order = answered(client.many([("TTL", "timed"), ("EXISTS", "deleted"), ("LRANGE", "ordered", 0, -1)]))
finish(
    ttl == -1 or exists or order != sorted(order),
    f"a deleted list exists: {exists}; a list with a deadline has TTL {ttl}; 1 2 3 4 has become {order}",
)
