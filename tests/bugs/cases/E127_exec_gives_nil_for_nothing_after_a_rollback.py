"""Promise: `EXEC` gives nil only if a watched key changed, or for the reasons listed in docs/clients.md, Transactions (P78). "If a rollback
takes a command before its reply, the gateway runs it again, and it takes effect once" (docs/contract.md; P37).

Trigger: on the durable port, a transaction that watches one key and writes another waits for its commit, and another worker's death
rolls it back. Nobody has touched the watched key, and its shard has neither restarted nor moved. `EXEC` gives nil. The control has no
`WATCH`.
"""

import os
import signal
import time

from rig.case import CONTROL, finish_timed, no_scene
from rig.client import DURABLE, Client, Err
from rig.cluster import Cluster, start
from rig.slots import tags

cluster = start(Cluster("a", "--shards", 2, "--workers", 2, "--on-crash", "rollback"))
(far, near), doomed = tags(2), cluster.worker_of(0)
client, player = Client(DURABLE), Client()
client("SET", near + "price", 30)
if not CONTROL:
    client("WATCH", near + "price")
player("INCR", far + "moves")
os.kill(doomed, signal.SIGSTOP)
player("INCR", near + "moves")
client.send(("MULTI",), ("INCR", near + "sold"), ("EXEC",))
time.sleep(0.2)
os.kill(doomed, signal.SIGKILL)
reply = [client.read() for _ in range(3)][-1]
cluster.healthy()
if "kept=0 " not in str(player("SESSION", "INFO")) or isinstance(reply, Err):
    no_scene(f"the rollback did not take the transaction: {reply}")
finish_timed(reply is None, f"the watched key never changed, EXEC gave {reply}, and the counter is {client('GET', near + 'sold')}")
