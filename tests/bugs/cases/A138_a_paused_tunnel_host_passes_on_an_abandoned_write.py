"""A paused machine that carried a tunnel wakes, and passes on an abandoned SET, over a later one that was confirmed.

Promise: pausing or cutting off a node "may cost time, but never a right answer" (P16), as in A95. After a pause, "only a
hang-up that the network delays" lets an abandoned write run (the contract, Ports for stock clients).

Trigger: nodes 1 and 2 are cut apart, so node 2 reaches node 1 through node 3, which has been drained. Node 3 pauses. A client
of node 2 gives up a SET after a second, sends it again to node 1, and later sets a newer value there. Node 3 wakes after 15 s.

With --control node 3 is killed, and never wakes.
"""

import signal
import time

from rig.case import CONTROL, finish, need, say, until
from rig.client import DURABLE, Client, address, attempt, fast, is_refused, settled
from rig.cluster import Fleet, settle
from rig.network import between
from rig.processes import signal_all
from rig.slots import tags

SHARDS = 6
fleet, places = Fleet("fleet", 4, {"max_memory": "64MiB"}, shards=SHARDS, copies=2), tags(SHARDS)
settle(fleet.start())
need(fleet.run("drain", 3)[0] == 0, "node 3 was not drained")
for number in range(190):  # So that the shards have nowhere to go.
    fast().many([("SET", f"{tag}{number}", "x" * 100_000) for tag in places])
settle(fleet)
key = places[fleet.shards_on(1)[0]] + "save"
between([1], [2], "drop")
say("a tunnel is in use:", until(lambda: not is_refused(fast(2)("GET", key)), 20))

carrier = fleet.processes(3)
signal_all(carrier, signal.SIGSTOP)
time.sleep(0.1)
client = Client(DURABLE, address(2), 1)
need(is_refused(attempt(client, "SET", key, "old")), "the tunnel did not go through node 3")
client.file.close()
client.socket.close()
need(settled(1, "SET", key, "old") == "OK", "the repeat was not confirmed")
time.sleep(9)
need(settled(1, "SET", key, "new") == "OK", "the newer value was not confirmed")
time.sleep(5)
need(settled(1, "GET", key) == b"new", "the newer value was gone before node 3 woke")
signal_all(carrier, signal.SIGKILL if CONTROL else signal.SIGCONT)
time.sleep(3)
value = settled(1, "GET", key)
need(not is_refused(value), f"the key cannot be read: {value}")
finish(value != b"new", f"the key holds {value!r}, in worldline {fleet.status()['worldline']}")
