"""An order that a gateway has held up for longer than its name lives runs a second time.

Promise: "any client may send it again, on any connection", if it stops resending well within `seconds`.

Trigger: orders whose names live for 8 s are sent to a gateway that is paused, then to one that is cut off from the other nodes,
and then to one that is cut off from its clients too. Each client sends its order elsewhere at once, and keeps its first
connection open. The fault ends after the names have expired.

--control gives the names an hour.
"""

import signal
import time

from rig.case import CONTROL, finish_timed, forbid, need, say, until
from rig.client import DURABLE, FAST, PORT, Client, address, answered, settled
from rig.cluster import start_fleet
from rig.network import cut, heal, silence
from rig.processes import signal_all
from rig.slots import tag_for

SECONDS = 3600 if CONTROL else 8
PORTS = {"fast": FAST, "durable": DURABLE, "session": PORT, "begun": PORT}

fleet = start_fleet(3, 3, {"op_timeout_ms": 30000})
home, gateway = tag_for(fleet.shards_on(0)[0], 3), fleet.pids(2, "gateway")
FAULTS = {
    "paused": (lambda: signal_all(gateway, signal.SIGSTOP), lambda: signal_all(gateway, signal.SIGCONT)),
    "cut": (lambda: cut([2], [0, 1]), heal),
    "silent": (lambda: silence(2), heal),
}


def order(name, seconds=SECONDS):
    return ["CHAIN", "ONCE", f"{home}order:{name}", seconds, 2, "INCR", home + name]


def await_run(name, what, send=lambda: None):
    if not until(lambda: send() or settled(0, "GET", home + name), 20):
        finish_timed(True, f"{what} did not run")


def play(fault, begin, end):
    """Returns the first connections, so that they stay open."""
    clients = {f"{fault}-{kind}": Client(port, address(2), 60, kind == "begun") for kind, port in PORTS.items()}
    need(all(client("PING") == "PONG" for client in clients.values()) and fleet.healthy(40), "the cluster does not serve")
    # A token's order is repeated without its token.
    verbs = {f"{fault}-{verb}": verb for verb in ["DO", "RETRY"]}
    clients |= {name: Client(FAST, address(2), 60) for name in verbs}
    heads = {name: ["SESSION", verb, answered(clients[name]("SESSION", "NEW"))] for name, verb in verbs.items()}
    begin()
    time.sleep(0.2)
    for name, client in clients.items():
        client.send(heads.get(name, []) + order(name))
    stock = clients[f"{fault}-durable"]
    stock.send(order(f"{fault}-lasting", 3600))
    # Each is sent just once, so that no attempt of ours is late.
    elsewhere = Client(DURABLE, address(0))
    time.sleep(0 if fault == "paused" else 2)
    answered(elsewhere.many([order(name) for name in clients]))
    time.sleep(8.5)
    end()
    await_run(f"{fault}-lasting", "an order whose name lives for an hour")
    await_run(f"{fault}-new", "a new order behind the old ones", lambda: stock.send(order(f"{fault}-new")))
    say(f"{fault}: the gateway runs new orders again")
    runs = {name: int(settled(0, "GET", home + name)) for name in clients}
    forbid(set(runs.values()) != {1}, f"each order was sent twice, and ran so often: {runs}")
    return clients


kept_open = [play(fault, begin, end) for fault, (begin, end) in FAULTS.items()]
finish_timed(False, "each order was sent twice, and ran once")
