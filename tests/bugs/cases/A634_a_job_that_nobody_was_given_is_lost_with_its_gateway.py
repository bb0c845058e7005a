"""A confirmed job is lost with a gateway, although its pop was not yet committed, so no reply can have left.

Promise: a client that hangs up "takes nothing. An element that was popped for it is pushed back".

Trigger: jobs are confirmed on the durable port. Commits then stall, since etcd is paused. Consumers ask one gateway for the
jobs, hear nothing, and hang up. Two seconds later that gateway's process is killed. The jobs' shard is on another machine.

--control kills nothing. --stop stops its node cleanly instead.
"""

import signal
import sys
import time

from rig.case import CONTROL, finish, in_background, need, until
from rig.client import DURABLE, PromptClient, answered, settled
from rig.cluster import Fleet, settle
from rig.processes import signal_all
from rig.servers import Etcd
from rig.slots import tag_for

JOBS = 8

etcd = Etcd().start()
fleet = Fleet("fleet", 3, shards=3, etcd=[etcd.url]).start()
settle(fleet)
node = next(it for it in (2, 1) if it != fleet.status()["leader"])
queues = [f"{tag_for(fleet.shards_on(0)[0], 3)}jobs:{it}" for it in range(JOBS)]
need(fleet.client(0).many([("RPUSH", queue, "job") for queue in queues]) == [1] * JOBS, "the jobs were not confirmed")
consumers = [PromptClient(node, DURABLE) for _ in queues]
need(all(it("PING") == "PONG" for it in consumers), "the gateway does not answer")
signal_all([etcd.process.pid], signal.SIGSTOP)
for consumer, queue in zip(consumers, queues):
    consumer.begin("BLPOP", queue, 1)
time.sleep(2)
for consumer in consumers:
    need(not consumer.has_reply(0), "commits did not stall")
    consumer.file.close()
    consumer.socket.close()
time.sleep(2)
if "--stop" in sys.argv and not CONTROL:
    stop = in_background(lambda: fleet.stop(node))
    time.sleep(4)
elif not CONTROL:
    signal_all(fleet.pids(node, "gateway"), signal.SIGKILL)
    time.sleep(0.5)
signal_all([etcd.process.pid], signal.SIGCONT)
if "--stop" in sys.argv and not CONTROL:
    stop.join()
    fleet.start(node)
settle(fleet)


def count():
    return sum(answered(settled(0, "LLEN", queue)) for queue in queues)


until(lambda: count() == JOBS, 30, 1)
finish(count() != JOBS, f"{JOBS} jobs were confirmed, no consumer was sent a byte, and {count()} are left")
