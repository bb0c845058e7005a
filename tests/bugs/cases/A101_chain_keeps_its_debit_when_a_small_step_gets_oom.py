"""Promise: a chain is whole or absent, "also at the memory limit" (P73). "A chain gets `OOM` at its start if any of its workers lacks room,
and otherwise runs even if they fill meanwhile" (docs/clients.md, Chains).

Trigger: no fault, and one client. A worker is within 1 MiB of its limit, and holds a string of just under 16 MiB. A chain debits 30
gold, and then gives that string a deadline. The chain is let in, its debit is committed, its second step
gets `OOM`, and nothing is paid back. That happens every time that it is tried. In the control the string is 1 MiB shorter.
"""

import time

from rig.case import CONTROL, finish, need, no_scene, say
from rig.client import DURABLE, Client, Err, answered
from rig.cluster import Cluster, start
from rig.slots import tags

start(Cluster("a", "--shards", 2, "--workers", 2, "--max-memory", "128MiB"))
here, there = tags(2)
client, gold, log, broken = Client(DURABLE), here + "gold", there + "k", []
for step, short_by in [(("EXPIRE", log, 1000), 24)]:
    client("FLUSHALL")
    time.sleep(0.5)
    if client("MSET", gold, 1000, log, "x" * (((15 if CONTROL else 16) << 20) - short_by)) != "OK":
        no_scene("the string did not fit")
    full = next((n for n in range(1000) if isinstance(client("SET", f"{there}fill{n}", "x" * 200000), Err)), None)
    need(full, "the worker did not fill")
    client("DEL", *[f"{there}fill{n}" for n in range(full - 4, full)])
    time.sleep(1)
    replies = [client.chain(("DEBIT", gold, 30), step) for _ in range(5)]
    whole = sum(isinstance(reply, list) and not isinstance(reply[1], Err) for reply in replies)
    paid = 1000 - int(client("GET", gold))
    say(f"{step[0]}: the last reply was {str(replies[-1])[:90]}")
    if paid != 30 * whole:
        answered([reply for reply in replies if not str(reply).startswith("TRYAGAIN")])  # That one promises that nothing ran.
        broken.append(f"{paid} gold was taken for {whole} {step[0]}s")
finish(bool(broken), "; ".join(broken) or "every chain was whole or absent")
