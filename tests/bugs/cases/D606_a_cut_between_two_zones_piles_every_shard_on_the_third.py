# Expected to fail: open bug D606.
"""One broken link between two zones gets every shard moved to the third, past `max_memory`, so writes get OOM at every gateway.

Promise: when the network between machines is bad, "requests go through a third if they can", and shards "leave by themselves if the rest
have room" (monitoring). With three zones, room for 50% more data is enough (operations). P45 and P38.
Trigger: six machines in three zones, each about 40% full, with clients at every gateway. The two zones that have not the leader are cut
from each other. In the control one of them is cut off altogether, which is the worse fault.
"""

import time
from collections import Counter
from functools import partial

from rig.case import CONTROL, finish, in_background, need, say
from rig.client import call, durable
from rig.cluster import settle
from rig.machines import Machines
from rig.network import cut
from rig.servers import Etcd
from rig.slots import tags

SHARDS = 12
fleet = Machines(6, {"max_memory": 32 << 20}, members=(), zones=[0, 1, 2] * 2, shards=SHARDS, etcd=[Etcd().start().url]).start()
settle(fleet)
for tag in tags(SHARDS):
    need(set(durable(0).many([("SET", f"{tag}{n}", "x" * 10_000) for n in range(600)])) == {"OK"}, "the data did not fit")
settle(fleet)
leader = fleet.status()["leader"]
own, one, other = ([(leader + step) % 3, (leader + step) % 3 + 3] for step in range(3))
outcomes: Counter[str] = Counter()


def write(node: int, tag: str) -> None:
    for number in range(1000):
        reply = call(node, "SET", f"{tag}new{number}", "x")
        if node in own:
            outcomes[reply.split()[0]] += 1
        time.sleep(0.4)


for tag in tags(SHARDS):
    for node in fleet.nodes:
        in_background(partial(write, node, tag))
cut(one, other + own if CONTROL else other)
say(f"nodes {one} are cut from {other}")
for step in range(10):
    time.sleep(2.5)
    say("the shards' owners:", [shard["node"] for shard in fleet.status()["shards"]])
    if step == 5:
        outcomes.clear()
finish(outcomes["OOM"], f"from 15 to 25 s after the cut, writes in the leader's zone got {dict(outcomes)}")
