"""`import` fails while the config's first node is paused, though the cluster serves every shard.

Promise: P16, pausing a node may cost time. P181. A sibling of E166.

Trigger: every process of node 0 is stopped. Its kernel still accepts the connection with which import chooses a gateway.

With --control the node is killed.
"""

import signal

from rig.case import CONTROL, finish_timed, need, until
from rig.cluster import confirmed_at, settle, start_fleet
from rig.processes import signal_all
from rig.servers import redis_server

redis_server(7000)("SET", "a", 1)
fleet = start_fleet(3, 4, etcd=True, copies=2)
settle(fleet)
if CONTROL:
    fleet.kill(0)
else:
    signal_all(fleet.processes(0), signal.SIGSTOP)
need(until(lambda: confirmed_at(1, 4) == 4, 30), "the cluster did not fail over")
need(fleet.client(1)("FLUSHALL") == "OK", "the cluster could not be emptied")
code, words = fleet.run("import", "127.0.0.1:7000", timeout=100)
finish_timed(code != 0, f"import gave {code}: {words.strip()[-200:]}")
