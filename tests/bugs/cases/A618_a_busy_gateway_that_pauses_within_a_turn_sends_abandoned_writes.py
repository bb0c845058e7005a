# Expected to fail: open bug A618.
"""A busy gateway that is paused sends, as it wakes, the writes that it had just read. They overwrite later writes that were confirmed.

Promise: P262, P19. After a pause a gateway drops a write with no token if its client has hung up. "Only a hang-up that the network delays
can escape this."
Trigger: 100 clients each set their own key, one command at a time, while others read. The gateway is paused at a random moment. The 100 hang
up, and their keys are set again through another gateway's durable port. The first gateway wakes. It takes up to 15 pauses.

--control lets the clients have their replies before each pause, and sends their last writes just after it has begun.
A number as option is each pause in seconds.
"""

import random
import select
import signal
import sys
import threading
import time

from rig.case import CONTROL, TMP, finish, need
from rig.client import FAST, address, durable, fast, settled
from rig.cluster import start_fleet
from rig.processes import signal_all, spawn

PAUSE = next((float(word) for word in sys.argv[1:] if word[0].isdigit()), 1.2)
KEYS = [f"equipped:{number}" for number in range(100)]
fleet = start_fleet(3, 12)
gateway = fleet.pids(1, "gateway")
spawn(["valkey-benchmark", "-h", address(1), "-p", FAST, "-c", 20, "-P", 100, "-n", 500_000_000, "-r", 1000, "-t", "get"], f"{TMP}/load.out")


def count_overwritten() -> int:
    clients = {client.socket: (client, key) for key in KEYS for client in [fast(1)]}
    if CONTROL:
        time.sleep(0.2)
        signal_all(gateway, signal.SIGSTOP)
        time.sleep(0.05)
    else:
        threading.Timer(random.uniform(0.1, 0.2), lambda: signal_all(gateway, signal.SIGSTOP)).start()
    ready, end = list(clients), time.time() + 0.4
    while time.time() < end:
        for client, key in map(clients.get, ready):
            client.send(("SET", key, "dagger"))
        ready = [link for link in select.select(list(clients), [], [], 0.01)[0] if link.recv(1000)]
    for client, _ in clients.values():
        client.file.close()
        client.socket.close()
    need(set(durable(0).many([("SET", key, "sword") for key in KEYS])) == {"OK"}, "the later writes failed")
    time.sleep(PAUSE - 0.2)
    need(set(settled(0, "MGET", *KEYS)) == {b"sword"}, "a key changed during the pause")
    signal_all(gateway, signal.SIGCONT)
    time.sleep(1.5)
    return settled(0, "MGET", *KEYS).count(b"dagger")


for pause in range(1, 16):
    if overwritten := count_overwritten():
        break
finish(overwritten, f"SET sword was confirmed for 100 keys, and after pause {pause}, {overwritten} held the abandoned dagger")
