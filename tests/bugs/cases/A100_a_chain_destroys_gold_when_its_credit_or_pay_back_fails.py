"""Promise: "if a trade's credit survives, its debit must survive too", and a chain is whole or absent (P73, P74; contract, promise 8).

Trigger: no fault. Three chains, on the durable port.
1. The payee's balance would overflow.  2. The payee's key is a hash, or holds `10.5`.  Each keeps its debit, and its credit fails.
3. A second debit's worker is paused for 0.3 s, and that debit is then refused. Meanwhile another client runs INCRBYFLOAT on the payer's
   key, on which a pay-back would fail.
In the control the payee holds a small integer, and the other client runs INCRBY.
"""

import os
import signal
import time

from rig.case import CONTROL, finish, say, until
from rig.client import DURABLE, FAST, Client, Err, answered, chain_of
from rig.cluster import Cluster, start
from rig.slots import tags

cluster = start(Cluster("a", "--shards", 2, "--workers", 2, "--lease-ms", 3000))
(here, there), client, broken = tags(2), Client(DURABLE), []
ann, bob = here + "gold", there + "gold"
for name, setup in [("overflow", ("SET", bob, 2**63 - 1)), ("a hash", ("HSET", bob, "f", 1)), ("a fraction", ("SET", bob, "10.5"))]:
    client.many([("SET", ann, 100), ("DEL", bob), ("SET", bob, 5) if CONTROL else setup])
    reply = client.chain(("DEBIT", ann, 30), ("INCRBY", bob, 30))
    time.sleep(1)
    is_credited, left = isinstance(reply, list) and not isinstance(reply[1], Err), int(client("GET", ann))
    say(f"{name}: the chain gave {reply}, and the payer has {left}")
    if left != (70 if is_credited else 100):
        if not broken and not str(reply).startswith("TRYAGAIN"):  # That one promises that nothing ran.
            answered(reply)
        broken.append(name)

worker = next(it["pid"] for it in cluster.status()["processes"] if it["role"] == "worker" and 1 in it["shards"])
client.many([("SET", ann, 100), ("DEL", bob)])
other = Client(FAST)
other("PING")
commands = [chain_of(("DEBIT", ann, 30), ("DEBIT", there + "swords", 1), ("INCRBY", bob, 30))]
os.kill(worker, signal.SIGSTOP)
client.send(*commands)
until(lambda: other("GET", ann) == b"70", 0.3, 0.005)
other.send(("INCRBY", ann, 0) if CONTROL else ("INCRBYFLOAT", ann, 0.5))
time.sleep(0.1)
os.kill(worker, signal.SIGCONT)
reply = [client.read() for _ in commands][-1]
other.read()
time.sleep(1)
left = float(client("GET", ann))
say(f"pay-back: the chain gave {reply!r}, and the payer has {left}")
if left < 100 and str(reply).startswith("INSUFFICIENT"):
    broken.append("a pay-back, with no word to the caller")
finish(bool(broken), "30 gold was destroyed by each of: " + "; ".join(broken) if broken else "every chain was whole or absent")
