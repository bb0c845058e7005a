# Expected to fail: open bug A621.
"""A worker whose first cluster clients come during a pause runs their writes afterwards, though they have hung up.

Promise: a gateway that has been paused for a lease, "on every port", drops a write with no token if its client has hung up.

Trigger: node 2 is paused. Clients connect to its worker's two ports, which nobody has used since the worker started. Each sends a SET
with no handshake, hangs up, and sets the key anew at node 0, which confirms that. Then the pause ends.

--control sends the worker one PING before the pause.
"""

import signal
import time
from contextlib import suppress

from rig.case import CONTROL, finish, need
from rig.client import PORT, Client, address, answered, durable, settled
from rig.cluster import start_fleet
from rig.processes import signal_all

PORTS = {f"key-{n}": PORT + (340, 670)[n % 2] for n in range(20)}

fleet = start_fleet(3, 6)
if CONTROL:
    need(Client(PORT + 340, address(2))("PING") == "PONG", "the worker does not answer")
time.sleep(1)
paused = fleet.processes(2)
signal_all(paused, signal.SIGSTOP)
time.sleep(1)

for key, port in PORTS.items():
    with suppress(OSError):
        client = Client(port, address(2), 0.3)
        client.send(("SET", key, 1))
        client.file.close()
        client.socket.close()
answered(durable(0).many([("SET", key, 2) for key in PORTS]))
time.sleep(1)
signal_all(paused, signal.SIGCONT)
need(fleet.healthy(40), "the cluster did not recover")
time.sleep(1)
old = [key for key in PORTS if int(settled(0, "GET", key)) != 2]
finish(old, f"abandoned writes overwrote {len(old)} of {len(PORTS)} confirmed ones")
