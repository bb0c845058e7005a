# Expected to fail: open bug B626.
"""With no fault, an order that waits at its gateway behind a blocking command, or behind unread replies, runs a second time.

Promise: "any client may send it again, on any connection", and "a late attempt must not outlast the key". The contract excuses
these waits as ones that "no gateway sees". But each order here has reached the gateway's machine before its name is first written.

Trigger: on each port, one connection sends a BLPOP and then an order, as a shared connection would. Another asks for large
replies and then sends an order, and its program is slow to read. Neither order is answered in 3 s, so each is sent once more, on a
new connection. The names live for 10 s, which is well above `op_timeout_ms`. When they have expired, a job comes and the
replies are read.

--control ends both waits while the names live.
"""

import time

from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, FAST, PORT, Client, answered
from rig.cluster import start_up

SECONDS, READS = 10, 400
PORTS = {"fast": FAST, "durable": DURABLE, "session": PORT}

start_up()
other = Client(DURABLE)
need(other("SET", "large", "x" * 1_000_000) == "OK", "the value was not written")


def order(name):
    return ["CHAIN", "ONCE", f"order:{name}", SECONDS, 3, "DEBIT", f"buyer:{name}", 30, 3, "INCRBY", f"seller:{name}", 30]


firsts = {}
for kind, port in PORTS.items():
    for wait, ahead in {"blocked": [("BLPOP", f"jobs:{kind}", 60)], "unread": [("GET", "large")] * READS}.items():
        name, client = f"{kind}-{wait}", Client(port, timeout=60, begins=False)
        need(other("SET", f"buyer:{name}", 100) == "OK", "the buyer has no gold")
        client.send(*ahead, order(name))
        firsts[name] = client, len(ahead)
time.sleep(3)
outcomes = answered(other.many([order(name) for name in firsts]))
need(all(outcome == [70, 30] for outcome in outcomes), f"the repeats got {outcomes}")
time.sleep(1 if CONTROL else SECONDS + 1)
answered(other.many([("RPUSH", f"jobs:{kind}", "job") for kind in PORTS]))
for name, (client, ahead) in firsts.items():
    for _ in range(ahead):
        client.read()
    say(f"{name}: the first attempt got {client.read()}")
paid = {name: int(answered(other("GET", f"seller:{name}"))) for name in firsts}
finish(set(paid.values()) != {30}, f"each order was for 30 gold, and paid {paid}")
