"""BullMQ's getWorkers() and getWorkersCount() say that a queue has no workers while they run, with no error.

Promise: BullMQ works unmodified in a numbered database.
Trigger: plain use, as by a health check or a dashboard. BullMQ names each worker's connection, and looks for it in CLIENT LIST.

This sends the library's commands, all to one gateway. With --control the worker's own connection asks.
"""

from rig.case import CONTROL, finish
from rig.client import DURABLE, Client, Err
from rig.cluster import start_up

start_up()
worker, queue = Client(DURABLE), Client(DURABLE)
assert worker("CLIENT", "SETNAME", "bull:am9icw==") == "OK"
reply = (worker if CONTROL else queue)("CLIENT", "LIST")
if isinstance(reply, Err):
    finish(False, f"CLIENT LIST is refused, and so misleads nobody: {reply}")
count = reply.count(b"name=bull:am9icw==")
finish(count != 1, f"CLIENT LIST shows {count} of 1 workers")
