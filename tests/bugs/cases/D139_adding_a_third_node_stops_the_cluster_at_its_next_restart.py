"""A cluster of two whose config leaves `founders` and `copies` to their defaults takes a third node, and is healthy. At the next restart
of node 0, however much later, the whole cluster stops until an operator edits the config.

Promise: P63, adding and restarting nodes as the guide says. P20. Step 3 of the changelog's upgrade tells every such cluster to
add a third node, and neither that nor "Add a node" mentions these settings. Only the table of settings says to set `founders`.

Trigger: plain use, with a valid config.

With --control the config has `founders = 2`.
"""

import os
import time

from rig.case import CONTROL, finish_timed, need, say
from rig.client import address
from rig.cluster import Fleet

fleet = Fleet("cluster", 2, shards=6, founders=2 if CONTROL else None).start()
need(fleet.healthy() and fleet.client()("SET", "gold", 100) == "OK", "the cluster did not start")

fleet.nodes[2] = {"address": address(2)}
fleet.start(2)
time.sleep(3)
if fleet.running[2].poll() is not None:
    finish_timed(False, f"the third node is refused at once: {fleet.node_log(2)[-1]}")
need(fleet.healthy() and os.path.isdir(fleet.data_dir(2)), "the third node did not join")
say("with the third node, status has the problems", fleet.complaints())

fleet.stop(0)
fleet.start(0)
is_healthy = fleet.healthy(30)
finish_timed(
    not is_healthy,
    "after a restart of node 0 the cluster "
    + ("is healthy" if is_healthy else f"gives {fleet.client(1)('GET', 'gold')[:8]}, and node 0 says: {fleet.node_log(0)[-1][-130:]}"),
)
