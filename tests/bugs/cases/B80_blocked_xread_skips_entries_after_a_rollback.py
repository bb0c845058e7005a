"""An XREAD BLOCK with `$` that waits through a rollback silently skips committed entries, and sees half of a transaction.

Promise: P36, an answer on the durable port "is committed, with all that it saw"; P3; P19, the surviving operations on a key are
linearizable.

Trigger: a reader on the durable port starts to wait with `$` while the stream's last entries are uncommitted. A rollback takes those.
The producer then adds entries whose ids are no higher, as it does with ids such as `0-*` or its own sequence numbers.

The new entries come in one transaction, so a right answer has all of them or none. With --control the first entries are committed
before the worker is killed.
"""

import os
import re
import signal
import time

from rig.case import CONTROL, finish_timed, forbid
from rig.client import DURABLE, Client, Err
from rig.cluster import Cluster

cluster = Cluster("cluster", "--shards", 1, "--workers", 1, "--on-crash", "rollback")
assert cluster.start()
for attempt in range(20):
    assert cluster.healthy()
    key, producer, reader, [worker] = f"moves:{attempt}", Client(), Client(DURABLE), cluster.pids("worker")
    assert producer("XADD", key, "0-*", "move", "first") == b"0-1" and reader("XLEN", key) == 1
    producer.commit()
    assert producer.many([("XADD", key, "0-*", "move", "early")] * 5)[-1] == b"0-6"
    reader.send(["XREAD", "BLOCK", 20_000, "STREAMS", key, "$"])
    time.sleep(0.01)
    if CONTROL:
        producer.commit()
    os.kill(worker, signal.SIGKILL)
    time.sleep(1)
    assert cluster.healthy()
    told = producer("SESSION", "WAIT", 5000)
    if isinstance(told, Err):
        assert producer("SESSION", "ACK", re.search(r"worldline=(\d+)", told)[1]) == "OK"
    if CONTROL or producer("XLEN", key) == 1:
        break
else:
    raise AssertionError("no rollback took the early entries")

time.sleep(1)
added = producer.many([("MULTI",), *[("XADD", key, "0-*", "move", n) for n in range(8)], ("EXEC",)])[-1]
producer.commit()
reply = reader.read()
read = [entry[0] for entry in reply[0][1]] if isinstance(reply, list) else []


def show(ids):
    return " ".join(it.decode() for it in ids) or "nothing"


forbid(isinstance(reply, list) and read != added, f"one transaction committed {show(added)}, and the reader got {show(read)}")
finish_timed(
    read != added and not isinstance(reply, Err),
    f"one transaction committed {show(added)}; the durable reader that was waiting got {reply if isinstance(reply, Err) else show(read)}",
)
