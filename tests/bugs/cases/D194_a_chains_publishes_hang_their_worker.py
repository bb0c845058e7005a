"""A chain's later check runs all its PUBLISHes in one turn, with no limit on work. A sound worker is killed as hung.

Promise: "Nothing that a client sends costs a rollback or harms another client" (P48).

Trigger: a chain pays, and publishes 58 times to a channel with the longest name that it may. Once it has begun, another client subscribes
to the heaviest patterns that it may. Then the worker of the chain's first shard crashes. The large additions to sets only give that client time.

With --control the patterns are short.
"""

import os
import signal

from rig.case import CONTROL, finish_timed, need, no_scene, until
from rig.client import DURABLE, FAST, PORT, Client, ask, is_refused
from rig.cluster import Cluster, start
from rig.slots import tags

cluster = start(Cluster("cluster", "--shards", 6, "--workers", 6, "--lease-ms", 60000, "--op-timeout-ms", 90000))
home, *others, market = tags(6)
workers, ann, watcher, rival = [cluster.worker_of(shard) for shard in range(6)], Client(DURABLE), Client(FAST), Client(FAST)
need(len(set(workers)) == 6, "two shards share a worker")
ann("SET", home + "gold", 1000)

additions = [("SADD", place + "set", *range(500_000)) for place in others]
channels = (market.ljust(length, "a") for length in (8 << 10, 1 << 10))
channel = next(it for it in channels if not is_refused(ann.chain(("INCR", home + "tries"), ("PUBLISH", it, "sold"))))
messages = [("PUBLISH", channel, "sold")] * 58
# It has more words than one command may.
ann = Client(PORT)
ann.many([("SESSION", "BEGIN"), ("MULTI", "CHAIN"), ("DEBIT", home + "gold", 1), *additions, *messages, ("INCR", market + "gold")])
ann.send(("EXEC",))
if not until(lambda: watcher("GET", home + "gold") == b"999", 20, 0.005):
    no_scene("the chain did not begin")
long = ["*" + "?" * 500 + letter for letter in "bcdefghijklmnop"]
prefixed = [channel[:length] + "*" + "?" * 14 + "b" for length in range(5, 1000)]
need(isinstance(rival("PSUBSCRIBE", *(["*b"] if CONTROL else long + prefixed)), list), "no subscription")
if not CONTROL and watcher("GET", market + "gold"):
    no_scene("the chain ended before the subscription")
os.kill(workers[0], signal.SIGKILL)


def is_killed() -> bool:
    return not os.path.exists(f"/proc/{workers[-1]}")


until(lambda: is_killed() or ask("GET", market + "gold", port=FAST) == b"1", 60)
finish_timed(is_killed(), f"the channel's worker {'was killed' if is_killed() else 'lives'}")
