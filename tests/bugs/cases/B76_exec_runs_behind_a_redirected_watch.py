"""At a worker's port, a transaction runs unguarded behind a WATCH that got MOVED.

Promise: "After a refused WATCH ... the commands that depend on it do not run": the next transaction gets EXECABORT. And P78.

Trigger: one pipeline of WATCH lock, MULTI, SET item, EXEC, sent to the item's worker, where the lock belongs to another worker.
If both keys happen to lie on one worker, the same pipeline gets CROSSSLOT. A transaction that only publishes does it too. No fault.

--control watches a key that the same worker serves, and changes it.
"""

from rig.case import CONTROL, finish
from rig.client import CLUSTER_DURABLE, DURABLE, Client, address
from rig.cluster import start_fleet
from rig.slots import at, key_at, slots, workers

fleet = start_fleet(3, 12)
ranges, rival = slots(0, CLUSTER_DURABLE), Client(DURABLE, address(0))
here, there = workers(ranges)[:2]
item = key_at(ranges, here, "item")
lock = f"{{{item}}}lock" if CONTROL else key_at(ranges, there, "lock")
seen = []
for command in [("SET", item, "sold"), ("PUBLISH", lock, "sold")]:
    client = at(here)
    watched = client("WATCH", lock)
    rival("INCR", lock)
    seen.append((command[0], watched, client.many([("MULTI",), command, ("EXEC",)])[-1]))
finish(
    any(isinstance(reply, list) for _, _, reply in seen),
    "; ".join(f"WATCH got {watched}, its key changed, and EXEC of {name} gave {reply}" for name, watched, reply in seen),
)
