"""Checking one command's keys against its user's rules holds a worker until it is killed, though the command is then refused.

Promise: P48, nothing that a client sends costs a rollback or harms another client. P67: a command may have 64 MiB.

Trigger: a user with 30 patterns such as `~player:*:gold` sends GET of one 60 MiB key to a worker's port. A million short
keys and 200 patterns hold it for 3 s too. At a gateway they hold its thread.

--control gives the user `~*`, and sends the same command.
"""

import threading
import time

from rig.case import CONTROL, finish_timed
from rig.client import DURABLE, WORKER_FAST, attempt
from rig.users import login, start_guarded

rules = "~*" if CONTROL else " ".join(f"~player:*:{kind}{n}" for kind in ("gold", "items", "mail") for n in range(10))
cluster = start_guarded(f"user game on >g {rules} +get")
workers, worldline = cluster.pids("worker"), cluster.status()["worldline"]
bystander, seen, done = login(port=DURABLE), [], threading.Event()


def keep_writing():
    while not done.wait(0.02):
        began = time.time()
        reply = attempt(bystander, "SET", "k", 1)
        seen.append((time.time() - began, reply))


writer = threading.Thread(target=keep_writing, daemon=True)
writer.start()
reply = attempt(login("game", "g", WORKER_FAST), "GET", b"player" + b":" * (60 << 20))
time.sleep(5)
done.set()
writer.join(10)
cluster.healthy()
failed = [reply for _, reply in seen if reply != "OK"]
was_killed, rollbacks = cluster.pids("worker") != workers, cluster.status()["worldline"] - worldline
finish_timed(
    bool(failed or was_killed or rollbacks),
    f"GET got {str(reply)[:20]!r}; worker killed: {was_killed}; rollbacks: {rollbacks}; "
    f"{len(failed)} of a bystander's writes failed, and its slowest took {max(seen)[0]:.1f} s",
)
