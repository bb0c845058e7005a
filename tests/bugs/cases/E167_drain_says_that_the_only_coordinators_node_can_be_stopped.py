"""`drain 0` says that the node "can be stopped" although it runs the only coordinator. Stopping it stops every shard.

Promise: P53, and operations.md, "Restart a node": "To keep its shards serving meanwhile, drain it. With one copy and no etcd, that takes
three nodes." `drain` does refuse a node that is needed as a witness.

Trigger: no fault. Three nodes at the defaults, so with no etcd. Nothing is lost, and the cluster returns with the node.

With --control the drained node is another.
"""

import time

from rig.case import CONTROL, finish_timed, need, until
from rig.cluster import Fleet

fleet = Fleet("cluster", 3, shards=6).start()
need(fleet.healthy(), "the cluster did not start")
node = 2 if CONTROL else 0
code, words = fleet.run("drain", node)
if code != 0 or "can be stopped" not in words:
    finish_timed(False, f"drain says: {words}")
fleet.stop(node)
time.sleep(2)
serves = until(lambda: fleet.client()("SET", "key", 1) == "OK", 12)
finish_timed(
    not serves, f"drain said that node {node} can be stopped, and without it the cluster {'serves' if serves else 'serves nothing'}"
)
