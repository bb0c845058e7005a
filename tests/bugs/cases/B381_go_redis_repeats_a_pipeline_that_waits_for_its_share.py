"""On a busy gateway, go-redis runs the start of a pipeline twice.

Promise: B54's. A connection that names go-redis has one and a half timeouts for all the replies of a pipeline that writes.

Trigger: other clients pipeline reads, so that connections queue for shares. A client that acts as go-redis does, with 5 s for all replies
and then another attempt, sends an INCR and 1 MB of SETs. No fault. Its 5 s must end between two shares, so there are several.

--control leaves out the other clients.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.case import CONTROL, finish_timed, in_background, need
from rig.client import FAST, Client, address, settled
from rig.cluster import start_fleet

READERS, READS, WRITES, PLAYERS = 0 if CONTROL else 400, 4000, 1000, 6
BATCH = b"".join(Client.encode(["GET", f"none:{number}"]) for number in range(READS))
start_fleet(3, 12)


def read_on():
    link = Client(FAST, address(1), timeout=None).socket
    while True:
        link.sendall(BATCH)
        owed = READS
        while owed > 0:
            if not (replies := link.recv(1 << 16)):
                return
            owed -= replies.count(b"\n")


def is_answered_in_time(player):
    client = Client(FAST, address(1))
    client("CLIENT", "SETINFO", "LIB-NAME", "go-redis(,go1.24)")
    client.send(["INCR", f"paid:{player}"], *(["SET", f"item:{number}", "x" * 1000] for number in range(WRITES)))
    end, owed = time.time() + 5, 1 + WRITES
    try:
        while owed > 0 and (left := end - time.time()) > 0:
            client.socket.settimeout(left)
            owed -= client.socket.recv(1 << 16).count(b"\n")
    except TimeoutError:
        pass
    client.file.close()
    client.socket.close()
    return owed == 0


def play(player):
    time.sleep(player / 4)
    return is_answered_in_time(player) or is_answered_in_time(player)


for _ in range(READERS):
    in_background(read_on)
time.sleep(5)
list(ThreadPoolExecutor(PLAYERS).map(play, range(PLAYERS)))
paid = settled(0, "MGET", *(f"paid:{player}" for player in range(PLAYERS)))
need(isinstance(paid, list), f"the counters cannot be read: {paid}")
finish_timed(b"2" in paid, f"each player made one call with one INCR, and the counters hold {paid}")
