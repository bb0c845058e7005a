# Expected to fail: open bug A633.
"""A gateway wakes from a short pause, and writes popped jobs to connections that were closed long before. The jobs are gone.

Promise: a client that hangs up "takes nothing. An element that was popped for it is pushed back" (clients.md, Blocking commands), and P79.

Trigger: pops on the durable port wait for their commit when their gateway pauses for a third of a second, which is less than a lease.
The consumers hang up early in the pause. The coordinator is held for a tenth of a second, only so that the pause begins in that wait.

--control pauses no gateway. With `--long` the pause lasts 1.5 s, and the jobs are pushed back.
"""

import signal
import sys
import time

from rig.case import CONTROL, finish, need
from rig.client import DURABLE, PromptClient, answered, durable
from rig.cluster import settle, start_fleet
from rig.processes import signal_all

fleet = start_fleet(3, 3)
settle(fleet)
gateway, coordinator = [] if CONTROL else fleet.pids(1, "gateway"), fleet.pids(0, "coordinator")


def count_lost(trial: int) -> int:
    queues = [f"jobs:{trial}:{it}" for it in range(8)]
    need(durable(0).many([("RPUSH", queue, "job") for queue in queues]) == [1] * 8, "the jobs were not confirmed")
    consumers = [PromptClient(1, DURABLE) for _ in queues]
    need(all(it("PING") == "PONG" for it in consumers), "the gateway does not answer")
    signal_all(coordinator, signal.SIGSTOP)
    time.sleep(0.02)
    for consumer, queue in zip(consumers, queues):
        consumer.begin("BLPOP", queue, 1)
    time.sleep(0.1)
    signal_all(gateway, signal.SIGSTOP)
    time.sleep(0.05)
    for consumer in consumers:
        need(not consumer.has_reply(0), "a consumer was answered")
        consumer.file.close()
        consumer.socket.close()
    time.sleep(0.05)
    signal_all(coordinator, signal.SIGCONT)
    time.sleep(1.4 if "--long" in sys.argv else 0.2)
    signal_all(gateway, signal.SIGCONT)
    time.sleep(1.5)
    return 8 - sum(answered(durable(0).many([("LLEN", queue) for queue in queues])))


lost = [count_lost(trial) for trial in range(6)]
finish(any(lost), f"six times, 8 consumers hung up before any reply was written, and {lost} jobs were lost")
