"""After a move, default redis-py never hears the moved sharded channels, even if it subscribes afterwards, and however often it tries.

Promise: P82 (a subscriber gets each message that is published after its SUBSCRIBE was answered, or is disconnected), P85 and P243
(redis-py's RedisCluster works unmodified).

Trigger: a client lists the slots, and a drained node is then given shards again. There is no fault. Afterwards the client subscribes to
24 sharded channels, three times over. Each SSUBSCRIBE is confirmed. With --control no shard moves.
"""

import time

import redis
from rig.case import CONTROL, finish_timed, need, until
from rig.client import CLUSTER_DURABLE, address, call
from rig.cluster import settle, start_fleet

channels = {f"room{number}" for number in range(24)}
fleet = start_fleet(3, 12)
need(fleet.run("drain", 2)[0] == 0, "the drain failed")
client = redis.RedisCluster(address(0), CLUSTER_DURABLE)
if not CONTROL:
    fleet.run("drain", "--undo", 2)
    need(until(lambda: len(fleet.shards_on(2)) == 4, 60), "the shards did not move")
settle(fleet)
subscriber, seen = client.pubsub(), {"ssubscribe": set(), "sunsubscribe": set(), "smessage": set()}


def has_all(kind):
    if message := subscriber.get_sharded_message(timeout=0.01):
        seen[message["type"]].add(message["channel"].decode())
    return not message and seen[kind] == channels


for _ in range(3):
    seen["ssubscribe"].clear()
    subscriber.ssubscribe(*channels)
    need(until(lambda: has_all("ssubscribe"), 20, 0), "not every subscription was confirmed")
    time.sleep(1)
need(all(isinstance(call(0, "SPUBLISH", channel, "hello"), int) for channel in channels), "a message was not confirmed")
finish_timed(
    not until(lambda: has_all("smessage"), 10, 0),
    f"{len(channels)} subscriptions were confirmed; {len(seen['smessage'])} got their message, and {len(seen['sunsubscribe'])} were ended",
)
