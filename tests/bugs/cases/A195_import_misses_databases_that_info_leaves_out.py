"""Promise: operations.md, Import from Redis: every database is copied, and "move the clients once it exits with 0" (P183).

Trigger: the source's `INFO keyspace` lists no database, though `SCAN` gives their keys. A relay in front of Redis stands in for such
a server. Then it stands in for one that also ignores `SELECT`, whose only database must be copied once.
In the control the relay changes nothing.
"""

import socket
import threading
from contextlib import suppress

from rig.case import CONTROL, finish, need
from rig.client import Client
from rig.cluster import start_fleet
from rig.servers import redis_server

fleet, source = start_fleet(1, 4), redis_server(7000)
replaced = {} if CONTROL else {(b"INFO", b"keyspace"): ("ECHO", "# Keyspace")}


def pass_replies(far: socket.socket, near: socket.socket) -> None:
    with suppress(OSError):
        while replies := far.recv(1 << 16):
            near.sendall(replies)


def relay(near: socket.socket) -> None:
    far, commands = socket.create_connection(("127.0.0.1", 7000)), Client.__new__(Client)
    commands.file = near.makefile("rb")
    threading.Thread(target=pass_replies, args=(far, near), daemon=True).start()
    with suppress(OSError):
        while True:
            command = tuple(commands.read())
            far.sendall(Client.encode(replaced.get(command) or replaced.get(command[:1]) or command))


def accept(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()


def imported() -> list[int]:
    """How many keys each of the target's databases gets."""
    target = fleet.client()
    need(target("FLUSHALL") == "OK", "the target was not emptied")
    status, words = fleet.run("import", "127.0.0.1:7001")
    need(status == 0, f"import failed: {words}")
    return [target.many([("SELECT", database), ("DBSIZE",)])[1] for database in range(16)]


threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", 7001)),), daemon=True).start()
source.many([("SET", f"gold:{n}", n) for n in range(500)] + [("SELECT", 15), ("SET", "gold", 1)])
if (counts := imported()) != [500] + [0] * 14 + [1]:
    finish(True, f"of 500 keys in database 0 and one in 15, import verified {counts}")
replaced[(b"SELECT",)] = ("SELECT", "0")
source("FLUSHDB")
counts = imported()
finish(counts != [500] + [0] * 15, f"of 500 keys in a server's only database, import verified {counts}")
