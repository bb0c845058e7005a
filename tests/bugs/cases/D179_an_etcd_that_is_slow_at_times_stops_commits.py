"""Promise: the cluster makes progress while its store works, and with two copies it does without an etcd that is down or keeps being slow.

Trigger: three machines with two copies. Etcd is overloaded: 40% of its answers are prompt, and the rest take 2.5 s. None fails.
In the control every answer takes 2.5 s, so etcd is strictly worse, and the cluster commits all the time.
"""

import random
import socket
import time

from rig.case import CONTROL, finish_timed, in_background, need, say
from rig.cluster import Fleet, confirmed_at, settle
from rig.servers import Etcd

SHARDS, PROXY, DELAY_S = 6, 2479, 2.5
etcd, listener, slow_share = Etcd().start(), socket.create_server(("127.0.0.1", PROXY)), 0.0


def pass_on(source: socket.socket, target: socket.socket) -> None:
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while data := source.recv(1 << 20):
        if data.startswith(b"POST") and random.random() < slow_share:
            time.sleep(DELAY_S)
        target.sendall(data)
    target.shutdown(socket.SHUT_WR)


def serve() -> None:
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", etcd.port))
        for pair in ends, ends[::-1]:
            in_background(lambda pair=pair: pass_on(*pair))


in_background(serve)
fleet = Fleet("fleet", 3, shards=SHARDS, copies=2, etcd=[f"http://127.0.0.1:{PROXY}"])
settle(fleet.start())
need(confirmed_at(0, SHARDS) == SHARDS, "the cluster took no writes")
slow_share, began, good_seconds = 1 if CONTROL else 0.6, time.time(), set()
while time.time() < began + 60:
    if confirmed_at(0, SHARDS) == SHARDS:
        good_seconds.add(int(time.time() - began))
    time.sleep(0.1)
for line in fleet.log("leading", "witnesses alone", "rolling back, because")[-12:]:
    say(line[:200])
count = len(good_seconds & set(range(25, 60)))
finish_timed(
    count < 28, f"writes were confirmed in {count} of the last 35 seconds, and the lead was claimed {len(fleet.log('INFO leading'))} times"
)
