"""`CLIENT LIST` and `CLIENT INFO` say that every connection is new, has just spoken, and is in no transaction or blocking command.

Promise: a figure is true, or it is left out (monitoring.md).
Trigger: plain use, as by an operator who looks for leaked connections.
"""

import time

from rig.case import finish, need, until
from rig.client import DURABLE, Client
from rig.cluster import start_up


def fields(line: bytes) -> dict[str, str]:
    return dict(it.split("=", 1) for it in line.decode().split())


start_up()
silent, talking, queueing, blocked, asker = clients = [Client(DURABLE) for _ in range(5)]
ids = {client: client("CLIENT", "ID") for client in clients}
queueing.many([("MULTI",), ("INCR", "a"), ("INCR", "a")])
blocked.send(("BLPOP", "jobs", 0))
need(until(lambda: b"blocked_clients:1" in asker("INFO", "clients"), 30), "the client did not block")
time.sleep(3.2)
spoke_at = time.time()
own = fields(talking("CLIENT", "INFO"))
seen = {client: fields(asker("CLIENT", "LIST", "ID", ids[client])) for client in clients}
since_it_spoke = time.time() - spoke_at

claims = {
    "the silent one is old and idle": min(int(seen[silent]["age"]), int(seen[silent]["idle"])) >= 3,
    "the talking one is old": min(int(own["age"]), int(seen[talking]["age"])) >= 3,
    "the talking one is not idle": int(seen[talking]["idle"]) <= since_it_spoke + 0.1 and own["idle"] == "0",
    "one has queued two commands": (seen[queueing]["flags"], seen[queueing]["multi"]) == ("x", "2"),
    "one is blocked": seen[blocked]["flags"] == "b",
    "all are of the normal type": asker("CLIENT", "LIST", "TYPE", "normal").count(b"\n") >= len(clients),
    "CLIENT INFO has its own command in its input": int(own["qbuf"]) == len(Client.encode(("CLIENT", "INFO"))),
}
untrue = [claim for claim, holds in claims.items() if not holds]
finish(untrue, f"the lines do not show that {untrue}" if untrue else "every line is true")
