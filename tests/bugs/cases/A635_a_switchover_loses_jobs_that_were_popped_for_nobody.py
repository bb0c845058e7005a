"""A switchover closes the cluster while a gateway still owes it some popped jobs, so the standby opens without them.

Promise: a client that hangs up "takes nothing. An element that was popped for it is pushed back" (clients.md), and in a switchover
"No committed write is lost" (contract). No gateway dies, and no reply is written.

Trigger: jobs are confirmed. A gateway pauses for two seconds with a pop in flight for each, and the consumers hang up. Meanwhile the
operator runs `switchover`. The coordinator is held for a tenth of a second, only so that the pause begins while the pops await their commit.

--control runs the switchover just after the same pause.
"""

import signal
import time

from rig.archives import ARCHIVE, archiving, beside, catches_up, follow
from rig.case import CONTROL, finish, in_background, need
from rig.client import DURABLE, PromptClient, answered
from rig.cluster import Fleet
from rig.processes import signal_all
from rig.slots import tags

old = archiving(Fleet("old", 3, shards=3, archive=ARCHIVE).start())
queues = [f"{tags(3)[old.shards_on(2)[0]]}jobs:{it}" for it in range(8)]
need(old.client().many([("RPUSH", queue, "job") for queue in queues]) == [1] * 8, "the jobs were not confirmed")
standby = beside("standby")
follow(standby)
need(catches_up(old), "the archive is behind")
gateway, coordinator = old.pids(1, "gateway"), old.pids(0, "coordinator")
consumers = [PromptClient(1, DURABLE) for _ in queues]
need(all(it("PING") == "PONG" for it in consumers), "the gateway does not answer")

signal_all(coordinator, signal.SIGSTOP)
time.sleep(0.02)
for consumer, queue in zip(consumers, queues):
    consumer.begin("BLPOP", queue, 1)
time.sleep(0.1)
signal_all(gateway, signal.SIGSTOP)
time.sleep(0.02)
signal_all(coordinator, signal.SIGCONT)
time.sleep(0.5)
for consumer in consumers:
    need(not consumer.has_reply(0), "a consumer was answered")
    consumer.file.close()
    consumer.socket.close()
need(old.client().many([("LLEN", queue) for queue in queues]) == [0] * 8, "the pops did not run")
waking = in_background(lambda: (time.sleep(1.5), signal_all(gateway, signal.SIGCONT)))
if CONTROL:
    time.sleep(2.5)
status, words = old.run("switchover", "--to", standby.config)
need(status == 0, f"the switchover failed: {words}")
waking.join()
time.sleep(2)
left = sum(answered(standby.client().many([("LLEN", queue) for queue in queues])))
finish(left != 8, f"8 jobs were confirmed, no consumer was sent a byte, and the standby has {left}. The switchover said: {words}")
