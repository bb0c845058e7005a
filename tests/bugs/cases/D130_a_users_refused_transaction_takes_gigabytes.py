"""One command of 7 MB from a named user, with a bad token, takes a worker to 2 GiB under a limit of 64 MiB.

Promise: a transaction may have 56 MiB, and past that comes an error. P67, each limit costs other clients nothing.

Trigger: a user with 200 key patterns sends `SESSION DO bad TRANSACTION` with 250,000 empty scripts. The memory is the size of the
user's rules times the number of scripts, so it grows with the rules, of which there may be 1,024. A gateway's ports do the same.

--control sends the same command as `default`, which needs no permit.
"""

import threading
import time

from rig.case import CONTROL, finish
from rig.client import WORKER_FAST
from rig.processes import resident_mib
from rig.users import login, start_guarded

cluster = start_guarded("user game on >g +eval " + " ".join(f"~tenant:{n}:*" for n in range(200)), "--max-memory", "64MiB")
[worker] = cluster.pids("worker")
client = login(port=WORKER_FAST) if CONTROL else login("game", "g", WORKER_FAST)
command = client.encode(["SESSION", "DO", "bad", "TRANSACTION"] + [3, "eval", "", 0] * 250000)
peak, done = [resident_mib(worker)], threading.Event()


def watch():
    try:
        while not done.wait(0.02):
            peak.append(resident_mib(worker))
    except (OSError, StopIteration):
        pass


threading.Thread(target=watch, daemon=True).start()
began = time.time()
try:
    client.socket.sendall(command)
    reply = client.read()
except OSError as error:
    reply = f"connection: {error}"
took = time.time() - began
time.sleep(0.2)
done.set()
finish(
    max(peak) > 512,
    f"a command of {len(command) / 1e6:.1f} MB got {reply[:8]!r} after {took:.1f} s, and took the worker from {peak[0]} to {max(peak)} MiB",
)
