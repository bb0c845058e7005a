# Expected to fail: open bug B630.
"""One machine's wrong clock makes an order run twice, though it is repeated within seconds and its name has an hour.

Promise: "any client may send it again, on any connection". The contract excuses this, since the name expires "by its shard's clock".
But a token's receipt, which does the same job, ages by how long the cluster has served, and outlasts a wrong clock.

Trigger: node 2's clock is two hours ahead, as if it were set to local time. Orders are confirmed on node 1's shards. That machine
is lost, as one may be before its replies arrive, and each order is sent again.

--control gives node 2 the right time. It needs faketime.
"""

import shutil

from rig.case import CONTROL, finish, need
from rig.client import answered, settled
from rig.cluster import Fleet, settle
from rig.slots import tag_for

SHARDS = 12

need(shutil.which("faketime"), "faketime is not installed")
fleet = Fleet("fleet", 3, shards=SHARDS).start(0, 1)
fleet.start(2, wrapper=["faketime", "-m", "--exclude-monotonic", "-f", "+0h" if CONTROL else "+2h"])
settle(fleet)
homes = [tag_for(shard, SHARDS) for shard in need(fleet.shards_on(1), "node 1 has no shard")]
orders = [("CHAIN", "ONCE", f"{home}order", 3600, 3, "INCRBY", f"{home}seller", 30) for home in homes]
need(fleet.client(0).many(orders) == [[30]] * len(orders), "the orders were not confirmed")
fleet.lose(1)
for home in homes:
    answered(settled(0, "EXISTS", f"{home}seller"))
outcomes = answered(fleet.client(0).many(orders))
paid = [int(answered(settled(0, "GET", f"{home}seller"))) for home in homes]
finish(set(paid) != {30}, f"each order was for 30 gold; the repeats got {outcomes}, and the sellers have {paid}")
