# Expected to fail: open bug D720.
"""Operations, Size the machines: a mirror keeps recent writes while a copy lags, and with `max_memory` at most an eighth of the limit.

Here no copy lags, the cluster is empty and idle, and `max_memory` is 128 MiB. Yet a worker that has served no request holds over
500 MiB, and keeps that for as long as it stays the other's mirror. There is no fault.

Trigger: each of one node's shards has a queue with a backlog of 150 jobs of 100 KB, which eight consumers then pop.

--control deletes each backlog instead, so the same data comes and goes with short replies.
"""

import os
import time

from rig.case import CONTROL, finish, in_background, need, say, until
from rig.client import PromptClient, durable
from rig.cluster import Fleet, settle
from rig.slots import key_on

SHARDS, OWNER, LIMIT_MIB, JOBS = 128, 1, 128, 150

fleet = Fleet("fleet", 3, {"max_memory": f"{LIMIT_MIB}MiB"}, shards=SHARDS, copies=2).start()
settle(fleet)
producer, consumers, job = durable(OWNER), [PromptClient(OWNER) for _ in range(8)], os.urandom(100_000)


def consume(consumer, queue):
    while consumer("LPOP", queue) is not None:
        pass


for shard in fleet.shards_on(OWNER):
    queue = key_on(shard, SHARDS)
    need(producer.many([("RPUSH", queue, job)] * JOBS)[-1] == JOBS, "a backlog was refused")
    if CONTROL:
        producer("DEL", queue)
    for thread in [in_background(lambda it=it: consume(it, queue)) for it in consumers]:
        thread.join()
need(producer("DBSIZE") == 0 and fleet.healthy(), "the cluster is not empty and healthy")


def sizes():
    return [fleet.workers_mib(node) for node in fleet.nodes]


time.sleep(1)
until(lambda: max(sizes()) <= LIMIT_MIB, 20, 1)  # An idle worker gives freed memory back after five seconds.
say("the mirror of node", OWNER, "is on", {it["mirror"] for it in fleet.status()["shards"] if it["node"] == OWNER})
finish(max(sizes()) > LIMIT_MIB, f"with no key and a limit of {LIMIT_MIB} MiB, the idle workers hold {sizes()} MiB")
