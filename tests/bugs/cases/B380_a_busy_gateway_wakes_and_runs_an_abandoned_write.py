"""A busy gateway wakes from a pause, and runs the head of a pipeline that its client gave up, over a later write that was confirmed.

Promise: P16. After a gap, on every port, a gateway "reads each connection to its end, before it starts or resends a write that has no token".

Trigger: other clients pipeline reads, so that connections queue for shares. The gateway pauses. A client that has sent SESSION BEGIN sends
SET k dagger and 400 kB more, and hangs up. Half of them send SESSION BEGIN only with that SET. SET k sword is confirmed at another gateway. The first one wakes.

--control leaves out the other clients.
--late has stock clients on the durable port instead. All but the SET, and the hang-up, arrive 20 to 80 ms after the gap, as when TCP
resumes after a cut (A123). That is a race, so there are several.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, in_background, need, sys
from rig.client import DURABLE, FAST, PORT, Client, address, call, settled
from rig.cluster import start_fleet

IS_LATE = "--late" in sys.argv
READERS, READS = 0 if CONTROL else 60, 3000
BATCH = b"".join(Client.encode(["GET", f"none:{number}"]) for number in range(READS))
fleet = start_fleet(3, 12)
[gateway] = fleet.pids(1, "gateway")


def read_on():
    link = Client(FAST, address(1)).socket
    while True:
        link.sendall(BATCH)
        owed = READS
        while owed > 0:
            if not (replies := link.recv(1 << 16)):
                return
            owed -= replies.count(b"\n")


def send_the_rest_and_leave(key):
    clients[key].send(*(["HSET", f"items:{{{key}}}", item, "x" * 10_000] for item in range(40)))
    clients[key].file.close()
    clients[key].socket.close()


keys = [f"equipped:{number}" for number in range(7)]
begins_late = [] if IS_LATE else keys[::2]
clients = {key: Client(DURABLE if IS_LATE else PORT, address(1), timeout=5, begins=key not in begins_late) for key in keys}
for key, client in clients.items():
    need(client("SET", key, "fists") == "OK", "the first write failed")
for _ in range(READERS):
    in_background(read_on)
time.sleep(3)

os.kill(gateway, signal.SIGSTOP)
time.sleep(0.1)
for key, client in clients.items():
    client.send(*[["SESSION", "BEGIN"]] * (key in begins_late), ["SET", key, "dagger"])
    if not IS_LATE:
        send_the_rest_and_leave(key)
need(all(call(0, "SET", key, "sword") == "OK" for key in keys), "the later writes failed")
time.sleep(1)
os.kill(gateway, signal.SIGCONT)
if IS_LATE:
    time.sleep(0.01)
    for key in keys:
        time.sleep(0.01)
        send_the_rest_and_leave(key)
time.sleep(5)
values = settled(0, "MGET", *keys)
need(isinstance(values, list), f"the keys cannot be read: {values}")
finish(set(values) != {b"sword"}, f"SET dagger was given up and SET sword confirmed; afterwards the keys held {values}")
