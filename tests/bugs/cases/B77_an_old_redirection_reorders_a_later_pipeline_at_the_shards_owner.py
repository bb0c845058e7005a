"""Promise: on the cluster ports, as on the durable port, one connection's commands on one slot keep their order (P85, P37). The contract
excuses a pause of 0.5 s in a pipeline that goes through a move. This one meets no move: it is sent to the owner, which stays so.

Trigger: a connection gets a MOVED, which its client follows. Within 10 s the named node stops cleanly, and the shard comes to this
connection's worker. Only then does the client pipeline LLEN and RPUSH there, with 0.7 s between them (a garbage collector, or a packet
that is lost twice). The owner redirects the LLEN to itself, and runs the RPUSH. The client resends as the contract asks, and the LLEN
counts the element pushed behind it.
In the control the connection has had no earlier MOVED.
"""

import time

from rig.case import CONTROL, finish, no_scene, say, until
from rig.client import CLUSTER_DURABLE, Err, address
from rig.cluster import start_fleet
from rig.slots import at, key_at, owner, slots, workers

fleet = start_fleet(3, 3, etcd=True, copies=2)
ranges = slots(0, CLUSTER_DURABLE)
leaving = next(it for it in workers(ranges) if it[0] == address(2))
key = key_at(ranges, leaving)
clients = {it: at(it) for it in workers(ranges) if it != leaving}
began = time.time()
if not CONTROL and {str(it("LLEN", key)).split()[0] for it in clients.values()} not in ({"MOVED"}, {"0"}):
    no_scene("the reads were neither redirected nor forwarded")
if at(leaving)("LLEN", key) != 0:
    no_scene("the owner did not answer")
time.sleep(1)
fleet.stop(2)
time.sleep(1)
home = until(lambda: next((it for it in clients if it == owner(slots(0, CLUSTER_DURABLE), key) and at(it)("LLEN", key) == 0), None), 5)
if not home or time.time() - began > 8:
    no_scene("the shard did not move in time")

pipeline, client = [("LLEN", key), ("RPUSH", key, "x")], clients[home]
client.send(pipeline[0])
time.sleep(0.7)
client.send(pipeline[1])
replies = [client.read() for _ in pipeline]
say("first replies from", home, replies)
for _ in range(5):
    for index, reply in enumerate(replies):
        if str(reply).startswith("MOVED"):
            host, port = reply.split()[2].split(":")
            to = (host, int(port))
            replies[index] = clients.get(to, client)(*pipeline[index])  # not the stopped one
if replies[1] != 1 or isinstance(replies[0], Err):
    no_scene(f"the pipeline failed: {replies}")
finish(replies[0] != 0, f"LLEN and then RPUSH on an empty list gave {replies}")
