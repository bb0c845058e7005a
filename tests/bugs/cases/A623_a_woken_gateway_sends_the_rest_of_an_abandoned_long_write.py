# Expected to fail: open bug A623.
"""A gateway wakes from a pause, and sends the rest of a long write whose client has left. That overwrites a later, confirmed value.

Promise: P262, P36. After a pause a gateway drops a write with no token "if the client has hung up. Only a hang-up that the network delays
can escape this."

Trigger: a SET of 3 MB has filled the socket to its shard when its gateway pauses, for a second and a half. The client hangs up, and has a
newer value confirmed at another node. That link is cut for a tenth of a second, only so that the socket is full when the pause begins.

--control pauses the gateway just before a short SET arrives, with the same cut.
"""

import signal
import time

from rig.case import CONTROL, finish, need
from rig.client import answered, durable, settled
from rig.cluster import settle, start_fleet
from rig.network import between, heal
from rig.processes import signal_all
from rig.slots import tags

fleet = start_fleet(3, 6)


def last_value(node: int, owner: int) -> bytes:
    settle(fleet)
    gateway, client, key = fleet.pids(node, "gateway"), durable(node), tags(6)[fleet.shards_on(owner)[0]] + "save"
    need(client("SET", key, "first") == "OK", "a write failed")
    time.sleep(0.1)
    signal_all(gateway if CONTROL else [], signal.SIGSTOP)
    between([node], [owner], "drop")
    client.send(("SET", key, "old" + "." * (0 if CONTROL else 3_000_000)))
    time.sleep(0.08)
    signal_all(gateway, signal.SIGSTOP)
    heal()
    time.sleep(1)
    client.file.close()
    client.socket.close()
    time.sleep(0.2)
    need(settled(owner, "SET", key, "new") == "OK", "the later write failed")
    time.sleep(0.3)
    signal_all(gateway, signal.SIGCONT)
    time.sleep(2)
    return answered(settled(owner, "GETRANGE", key, 0, 2))


values = [last_value(*pair) for pair in [(1, 2), (2, 1)] * 2]
finish(set(values) != {b"new"}, f"four times, `new` was confirmed last, and the key then held {values}")
