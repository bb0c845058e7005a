# Expected to fail: open bug A880.
"""A confirmed job is lost with the one machine that has both its pop's gateway and its shard, although no reply has left.

Promise: a client that hangs up "takes nothing. An element that was popped for it is pushed back".

Trigger: commits stall, since etcd is paused. Consumers ask for confirmed jobs, and hear nothing. Their gateway's machine, which
also serves the jobs' shard, is then lost. The pops commit once etcd is back.

--control has the jobs on another machine.
"""

import signal
import time

from rig.case import CONTROL, finish, need, until
from rig.client import DURABLE, PromptClient, answered, settled
from rig.cluster import Fleet, settle
from rig.processes import signal_all
from rig.servers import Etcd
from rig.slots import tag_for

JOBS = 8

etcd = Etcd().start()
fleet = Fleet("fleet", 3, shards=3, copies=2, etcd=[etcd.url]).start()
settle(fleet)
node = next(it for it in (2, 1) if it != fleet.status()["leader"])
queues = [f"{tag_for(fleet.shards_on(0 if CONTROL else node)[0], 3)}jobs:{it}" for it in range(JOBS)]
need(fleet.client(0).many([("RPUSH", queue, "job") for queue in queues]) == [1] * JOBS, "the jobs were not confirmed")
consumers = [PromptClient(node, DURABLE) for _ in queues]
need(all(it("PING") == "PONG" for it in consumers), "the gateway does not answer")
signal_all([etcd.process.pid], signal.SIGSTOP)
for consumer, queue in zip(consumers, queues):
    consumer.begin("BLPOP", queue, 1)
time.sleep(0.3)
need(not any(it.has_reply(0) for it in consumers), "commits did not stall")
fleet.lose(node)
signal_all([etcd.process.pid], signal.SIGCONT)


def count():
    return sum(answered(settled(0, "LLEN", queue)) for queue in queues)


until(lambda: count() == JOBS, 10, 1)
finish(count() != JOBS, f"{JOBS} jobs were confirmed, no consumer was sent a byte, and {count()} are left")
