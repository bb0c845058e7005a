# Expected to fail: open bug E717.
"""On the most shards, SCRIPT LOAD, and DBSIZE on the session port, stay silent for many times the gateway's timeout.

Promise: "A gateway answers within about `op_timeout_ms` (3 s), whatever the cluster's state" (clients, Timeouts; P34).

Trigger: plain use. An idle node has 16,384 shards and 20,000 keys. redis-py, which waits 5 s by default, could never use these commands.

With --control there are 128 shards.
"""

import time

from rig.case import CONTROL, finish_timed, say
from rig.client import DURABLE, PORT, Client, address, attempt, fast
from rig.cluster import start_fleet

fleet, times = start_fleet(1, 128 if CONTROL else 16384, workers=4), []
for batch in range(20):
    fast().many([("SET", f"key:{batch}:{number}", 1) for number in range(1000)])
time.sleep(2)
for port, command in [(DURABLE, ("SCRIPT", "LOAD", "return 1")), (PORT, ("DBSIZE",))]:
    began, reply = time.time(), attempt(Client(port, address(0), 30, begins=False), *command)
    times.append(time.time() - began)
    say(f"{command[0]} gave {reply} after {times[-1]:.1f} s")
finish_timed(max(times) > 5, f"the longest silence was {max(times):.1f} s")
