# Expected to fail: open bug D608.
"""With three URLs, no member of etcd is ever given more than 1.7 s, and with five 1.1 s. So a slow etcd that works counts as down, for good.

Promise: the cluster makes progress while its store works. A cluster with one copy never does without etcd.

Trigger: one copy, and the config lists three members. Every answer takes 2 s, and none fails.

With --control it lists one, which is as slow.
"""

import socket
import time
from functools import partial

from rig.case import CONTROL, finish_timed, in_background, need, say
from rig.cluster import Fleet, confirmed_at, settle
from rig.servers import Etcd

SHARDS, PORTS = 3, [2479, 2579, 2679][: 1 if CONTROL else 3]
etcd, delay = Etcd().start(), 0.0


def pass_on(source: socket.socket, target: socket.socket) -> None:
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while data := source.recv(1 << 20):
        time.sleep(delay if data.startswith(b"HTTP/") else 0)
        target.sendall(data)
    target.shutdown(socket.SHUT_WR)


def serve(listener: socket.socket) -> None:
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", etcd.port))
        for pair in ends, ends[::-1]:
            in_background(lambda pair=pair: pass_on(*pair))


for port in PORTS:
    in_background(partial(serve, socket.create_server(("127.0.0.1", port))))
fleet = Fleet("fleet", 3, {"op_timeout_ms": 10000}, shards=SHARDS, copies=1, etcd=[f"http://127.0.0.1:{port}" for port in PORTS])
settle(fleet.start())
need(confirmed_at(0, SHARDS) == SHARDS, "the cluster took no writes")
delay, confirmed = 2.0, 0
time.sleep(30)
end = time.time() + 40
while time.time() < end:
    confirmed += confirmed_at(0, SHARDS)
    time.sleep(0.2)
say(fleet.complaints()[:2])
finish_timed(confirmed == 0, f"from 30 s after etcd slowed down, {confirmed} writes were confirmed in 40 s")
