"""Promise: "Waiters are served in the order in which they reached the shard" (docs/clients.md, Blocking commands), as in Redis (P49).

Trigger: no fault. One client waits in `BLPOP high 0`. Later another waits in `BLPOP high low 0`. One transaction pushes a job to each
list. Redis gives the first client the job in `high`, and the second the one in `low`. Here, about half the time, the later client takes
`high`. The earlier one stays blocked, and the job in `low` stays in its list. The control pushes the two jobs 50 ms apart.
"""

import socket
import time

from rig.case import CONTROL, finish_timed, need, say, until
from rig.client import DURABLE, Client
from rig.cluster import Cluster, start

TRIALS = 16
start(Cluster("a", "--workers", 2))
producer, passed = Client(DURABLE), 0


def await_waiters(count):
    need(until(lambda: b"blocked_clients:%d" % count in producer("INFO", "clients"), 30, 0.01), f"there are not {count} waiters")
    producer("LLEN", high)  # Its shard has now seen them too.
    time.sleep(0.1)


for trial in range(TRIALS):
    high, low = f"{{jobs{trial}}}high", f"{{jobs{trial}}}low"
    first, second = Client(DURABLE, timeout=2.5), Client(DURABLE)
    await_waiters(0)
    first.send(("BLPOP", high, 0))
    await_waiters(1)
    second.send(("BLPOP", high, low, 0))
    await_waiters(2)
    if CONTROL:
        producer("RPUSH", high, "urgent")
        time.sleep(0.05)
        producer("RPUSH", low, "routine")
    else:
        producer.many([("MULTI",), ("RPUSH", high, "urgent"), ("RPUSH", low, "routine"), ("EXEC",)])
    later = second.read()
    try:
        earlier = first.read()
    except TimeoutError:
        earlier = "nothing"
    if later[1] == b"urgent":
        passed += 1
        say(f"the earlier waiter got {earlier}, the later one {later}, and {low} still holds {producer('LRANGE', low, 0, -1)}")
    first.socket.shutdown(socket.SHUT_RDWR)
finish_timed(passed > 0, f"the later waiter took the earlier one's element in {passed} of {TRIALS} trials")
