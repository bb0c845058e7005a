# Expected to fail: open bug D703.
"""Chains that have long finished leave memory behind that nothing frees, so an empty cluster of many shards refuses writes.

Promise: past `max_memory` "writes get OOM, but deleting works" (configuration), and a worker is full only until a sixteenth of its
share is free (monitoring). A receipt "is dropped once its reply is known to have arrived" (design). P20, progress.

Trigger: plain use. A cluster of 1,024 shards runs chains on 20,000 counters, which take about 1 MiB. They are wide, only to be
quick. Then everything is deleted, and the cluster is restarted.

With --control the same writes are sent as plain commands.
"""

import random
import time

from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, Client, chain_of, is_refused
from rig.cluster import Cluster, start

cluster = start(Cluster("cluster", "--shards", 1024, "--workers", 2, "--max-memory", "24MiB"))
clients, sent = [Client(DURABLE) for _ in range(100)], 0


def counted_mib():
    return sum(shard["memory_bytes"] for shard in cluster.status()["shards"]) >> 20


def refusals():
    client, value = Client(DURABLE), "x" * 1000
    replies = [client.many([("SET", f"new:{batch}:{number}", value) for number in range(100)]) for batch in range(60)]
    return sum(is_refused(reply) and reply.startswith("OOM") for batch in replies for reply in batch)


end = time.time() + 60
while time.time() < end and sent < 40_000:
    replies = []
    for client in clients:
        steps = [("INCRBY", f"gold:{random.randrange(20_000)}", 1) for _ in range(16)]
        client.send(*(steps if CONTROL else [chain_of(*steps)]))
    for client in clients:
        replies += [client.read() for _ in range(16 if CONTROL else 1)]
    sent += len(clients)
    if all(is_refused(reply) and reply.startswith("OOM") for reply in replies):
        break
say(f"after {sent} rounds of 16 writes, {Client(DURABLE)('DBSIZE')} keys and {counted_mib()} MiB")

need(Client(DURABLE)("FLUSHALL") == "OK", "the flush failed")
time.sleep(5)
say("after FLUSHALL:", cluster.run("status")[1].splitlines()[:3])
cluster.stop()
need(cluster.start() and cluster.healthy(60), "the cluster did not start again")
time.sleep(5)
keys, used = Client(DURABLE)("DBSIZE"), counted_mib()
refused = refusals()
finish(refused, f"with {keys} keys, {used} of 24 MiB are in use after a restart, and {refused} of 6,000 writes of 1 kB get OOM")
