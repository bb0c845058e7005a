"""Promise: "If an operation survives, so does every operation whose effect it observed", "the surviving operations on each key are
linearizable", and a result on the durable port "is committed, with all that it saw" (docs/contract.md, Promises 3, 6 and 7; P3, P19,
P36).

Trigger: a rollback while a client waits in `XREAD BLOCK ... $`, on a stream whose producer numbers its own entries. The producer's
entries 2 and 3 are answered and not yet committed when the reader begins. They are lost, the producer is told so, and it adds new
entries 2, 3 and 4. The reader, on the durable port, has waited since before any of those was sent. It gets only 4, and so never sees the
committed 2 and 3. Commits are slowed only to widen the window. In the control the producer has nothing uncommitted when the reader
begins.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, no_scene, until
from rig.client import DURABLE, Client, Err
from rig.cluster import Cluster, start

slow = ["--checkpoint-ms", 2000, "--min-checkpoint-ms", 2000, "--max-loss-ms", 20000, "--op-timeout-ms", 20000, "--evict-stalled-ms", 0]
cluster = start(Cluster("a", "--shards", 1, "--workers", 1, "--on-crash", "rollback", *slow))
worker, producer, reader = cluster.worker_of(0), Client(), Client(DURABLE, timeout=60)
producer("XADD", "moves", "1-0", "move", "first")
producer.commit()


def begin_to_read():
    reader.send(("XREAD", "BLOCK", 40000, "STREAMS", "moves", "$"))
    time.sleep(0.2)


if CONTROL:
    producer("SET", "other", "lost")
else:
    producer.many([("XADD", "moves", f"{number}-0", "move", "lost") for number in (2, 3)])
begin_to_read()
os.kill(worker, signal.SIGKILL)
until(lambda: cluster.status()["worldline"] > 1, 20)
cluster.healthy()
told = producer("XLEN", "moves")
if not str(told).startswith("ROLLBACK worldline=2 kept=1 "):
    no_scene(f"the producer lost nothing: {told}")
producer("SESSION", "ACK", 2)
time.sleep(0.5)
for number in (2, 3, 4):
    if producer("XADD", "moves", f"{number}-0", "move", "new") != f"{number}-0".encode():
        no_scene("an entry was refused")
    producer.commit()
reply = reader.read()
if isinstance(reply, Err):
    finish(False, f"the reader was given an error, and can start again: {reply}")
ids = [entry[0].decode() for entry in reply[0][1]] if reply else []
finish(ids[:1] != ["2-0"], f"2-0, 3-0 and 4-0 were added and committed while the reader waited, and it was given {ids}")
