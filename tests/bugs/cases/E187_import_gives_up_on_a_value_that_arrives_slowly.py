"""Promise: `import` copies a server while it serves (P181), with any string of up to 64 MiB.

Trigger: one value takes 64 s to cross a slow link that never pauses, as 60 MB do at 7 Mbit/s. Here it is smaller, and the link slower.
Once the value has crossed, the link becomes fast. If `import` gives that connection up and asks again, it could never get the value.

In the control the value takes 5 s.
"""

import socket
import threading
import time

from rig.case import BIN, CONTROL, TMP, finish_timed, in_background, need, until
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.servers import redis_server

SIZE, SECONDS = 2_000_000, 5 if CONTROL else 64
fleet, source = start_fleet(1, 4), redis_server(7000)
source("SET", "large", b"x" * SIZE)
listener, has_crossed = socket.create_server(("127.0.0.1", 7001)), threading.Event()
attempts: list[float] = []


def pump(start: socket.socket, end: socket.socket) -> None:
    passed = 0
    while data := start.recv(4096):
        if b"$%d\r\n" % SIZE in data and not has_crossed.is_set():
            attempts.append(time.time())
        end.sendall(data)
        if (passed := passed + len(data)) >= SIZE:
            has_crossed.set()
        has_crossed.wait(SECONDS * len(data) / SIZE)


def link(near: socket.socket) -> None:
    far = socket.create_connection(("127.0.0.1", 7000))
    in_background(lambda: pump(near, far))
    in_background(lambda: pump(far, near))


def serve() -> None:
    while True:
        link(listener.accept()[0])


in_background(serve)
run = spawn([BIN, "import", "127.0.0.1:7001", "--config", fleet.config], f"{TMP}/import.out")
until(lambda: run.poll() is not None or len(attempts) > 1, 120)
need(run.poll() == 0 or len(attempts) > 1, f"import exits with {run.poll()}")
finish_timed(len(attempts) > 1, f"import needed {len(attempts)} attempts at a value that was arriving steadily")
