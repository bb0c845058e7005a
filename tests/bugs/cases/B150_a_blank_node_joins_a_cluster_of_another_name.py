"""A blank node joins a cluster of another name. Its port gives that one's values, and confirms writes that its own cluster never has.

Promise: `name` keeps clusters apart (P164), adding a node loses nothing (P63), and the durable port's answers are right (P16, P18).

Trigger: a machine that ran a coordinator dies, and the node of a cluster with another name and the same secrets, or none, moves to its
address. The operator adds a node in the dead one's place. The config still lists the dead one, as the guide allows.
The new node asks every coordinator at once, so up to five are added.

With --control the other cluster's node moves to another address.
"""

from rig.case import CONTROL, finish, need, say
from rig.client import address, settled
from rig.cluster import Fleet
from rig.servers import Etcd

MACHINE = 21 if CONTROL else 0
live = Fleet("live", 3, {"lease_ms": 2000}, shards=8, etcd=[Etcd().start().url], name="live").start()
other = Fleet("other", 1, {"lease_ms": 2000}, shards=8, name="other")
other.nodes[0]["address"] = address(20)
need(other.start().healthy(60) and live.healthy(60), "the clusters did not start")
need(settled(1, "SET", "owner", "live") == settled(20, "SET", "owner", "other") == "OK", "the writes failed")
live.lose(0)
other.stop()
other.nodes[0]["address"] = address(MACHINE)
need(other.start().healthy(60) and settled(1, "GET", "owner", seconds=60) == b"live", "a cluster does not serve")

for node in range(3, 8):
    live.nodes[node] = {"address": address(node)}
    live.start(node, wrapper=["env", "-u", "TIDEMARK_INIT"])
    need(settled(node, "SET", f"gold:{node}", 1, seconds=60) == "OK", f"the new node takes no writes: {live.complaints()}")
    owner, gold = settled(node, "GET", "owner"), settled(1, "GET", f"gold:{node}")
    if owner == b"other" or gold is None:
        say(*live.node_log(node), live.complaints(), other.complaints())
        finish(True, f"node {node} reads `owner` as {owner}, and a write that it confirmed reads as {gold} at node 1")
finish(False, "every new node serves its own cluster")
