"""Promise: waiters are served in their order, and `LPOP` waits for a woken one. A blocking command may name 30,000 keys, and nothing that a
client sends harms another (P48, P67).

Trigger: no fault. Other clients are blocked on about 170,000 keys of one worker, all within the stated limits. A new `BLPOP` is then not
woken by a push. It takes its element up to two seconds later, unless a later `LPOP` has taken it first. In the control the others wait
on a tenth as many.
"""

import time

from rig.case import CONTROL, finish_timed
from rig.client import FAST, Client
from rig.cluster import Cluster, start

start(Cluster("a", "--shards", 1, "--workers", 1))
others, producer, passed = [], Client(FAST), 0
for keys in [30000] * 5 + [8000] * 2 + [1000] * 8 + [100] * 10 + [10] * 10 + [1] * 12:
    others.append(Client(FAST))
    others[-1].send(("BLPOP", *[f"{{inbox}}{len(others)}:{n}" for n in range(max(1, keys // 10) if CONTROL else keys)], 0))
    time.sleep(0.1)
for trial in range(5):
    waiter = Client(FAST)
    waiter.send(("BLPOP", f"jobs:for:the:game:servers:{trial}", 0))
    time.sleep(1)
    producer("RPUSH", f"jobs:for:the:game:servers:{trial}", "job")
    time.sleep(0.3)
    passed += producer("LPOP", f"jobs:for:the:game:servers:{trial}") == b"job"
finish_timed(
    passed >= 3, f"a job was still there for a later LPOP, 300 ms after its push and with a client waiting, in {passed} of 5 trials"
)
