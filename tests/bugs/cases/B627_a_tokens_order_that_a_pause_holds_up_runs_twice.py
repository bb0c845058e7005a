# Expected to fail: open bug B627.
"""An order with a token, which one pause of a busy gateway holds up, runs again after its name has expired.

Promise: "a gateway that has been paused ... does not begin one that may have waited for half its `seconds`". The contract excuses
a token's attempt that is held up between its gateway and its home. But the home refuses an attempt with no token that is as late.

Trigger: a hundred clients send `SESSION DO token CHAIN ONCE` to a busy gateway, which is paused at a random moment. They hang up,
and each unanswered order is sent once more, at another gateway, by a process that has no token. The names live for 8 s, and the
gateway wakes after 9.

--control sends the first attempts with no token.
"""

import random
import select
import signal
import threading
import time
from itertools import count

from rig.case import CONTROL, TMP, finish, need, say
from rig.client import FAST, address, answered, durable, fast
from rig.cluster import start_fleet
from rig.processes import signal_all, spawn

SECONDS, CLIENTS = 8, 100
fleet = start_fleet(3, 12)
gateway, numbers = fleet.pids(1, "gateway"), count()
spawn(["valkey-benchmark", "-h", address(1), "-p", FAST, "-c", 20, "-P", 100, "-n", 500_000_000, "-r", 1000, "-t", "get"], f"{TMP}/load.out")


def order(number):
    return ["CHAIN", "ONCE", f"order:{number}", SECONDS, 3, "INCRBY", f"seller:{number}", 30]


def count_repeated():
    clients = [fast(1) for _ in range(CLIENTS)]
    heads = [[] if CONTROL else ["SESSION", "DO", answered(client("SESSION", "NEW"))] for client in clients]
    sent = {}
    threading.Timer(random.uniform(0.04, 0.08), lambda: signal_all(gateway, signal.SIGSTOP)).start()
    for client, head in zip(clients, heads):
        sent[client.socket] = next(numbers)
        client.send(head + order(sent[client.socket]))
        time.sleep(0.001)
    time.sleep(0.3)
    heard = select.select(list(sent), [], [], 0)[0]
    unanswered = [number for link, number in sent.items() if link not in heard]
    for client in clients:
        client.file.close()
        client.socket.close()
    need(all(it == [30] for it in answered(durable(0).many([order(it) for it in unanswered]))), "a repeat failed")
    time.sleep(SECONDS + 1)
    signal_all(gateway, signal.SIGCONT)
    time.sleep(2)
    return sum(it != b"30" for it in answered(durable(0).many([("GET", f"seller:{it}") for it in unanswered])))


for pause in range(1, 9):
    say(f"pause {pause}")
    if repeated := count_repeated():
        break
finish(repeated, f"after pause {pause}, {repeated} orders had been paid twice")
