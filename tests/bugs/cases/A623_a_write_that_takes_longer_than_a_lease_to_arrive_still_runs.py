"""Refusing late writes must not refuse slow ones: a large value on a slow link, small ones behind it, and a bulk load.

Promise: "A client that is still there loses nothing", and one that has closed only its sending side "is seen by each reply".

Trigger: a load of 100,000 writes is sent whole, and its client closes its sending side. Then a gateway's link is slowed, so that
each of several values takes twice a lease to cross it, while another client writes small ones.

--control leaves the link alone.
"""

import socket
import threading

from rig.case import CONTROL, finish_timed, forbid
from rig.client import FAST, PORT, Client, address
from rig.cluster import start_fleet
from rig.processes import sh
from rig.slots import tag_for

LOAD, VALUE = 100_000, "x" * 1_500_000
fleet = start_fleet(2, 4, {"op_timeout_ms": 10_000}, copies=1)
far = tag_for(fleet.shards_on(0)[0], 4)


def load(port):
    client = Client(port, address(1))

    def send():
        client.send(*(("INCR", f"load:{port}:{number % 7}") for number in range(LOAD)))
        client.socket.shutdown(socket.SHUT_WR)

    threading.Thread(target=send).start()
    return [client.read() for _ in range(LOAD)]


replies = load(FAST) + load(PORT)
if not CONTROL:
    sh("ip link set lo mtu 9000")
    sh("tc qdisc add dev lo root handle 1: htb default 99")
    sh("tc class add dev lo parent 1: classid 1:99 htb rate 50gbit quantum 60000")
    sh("tc class add dev lo parent 1: classid 1:10 htb rate 10mbit quantum 60000")
    sh("tc qdisc add dev lo parent 1:10 bfifo limit 60000")
    sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip src {address(1)} match ip dst {address(0)} flowid 1:10")

large, small, lengths, counts = Client(FAST, address(1)), Client(FAST, address(1)), [], []
sender = threading.Thread(target=lambda: lengths.extend(large("APPEND", far + "save", VALUE) for _ in range(3)))
sender.start()
while sender.is_alive():
    counts.append(small("INCR", far + "gold"))
errors = [it for it in replies + lengths + counts if not isinstance(it, int)]
is_exact = lengths == [len(VALUE) * n for n in (1, 2, 3)] and counts == list(range(1, len(counts) + 1))
forbid(not errors and not is_exact, f"the values grew to {lengths}, and the counts end with {counts[-3:]}")
finish_timed(bool(errors), f"{len(counts)} small writes went beside 3 large ones, and the first errors were {errors[:3]}")
