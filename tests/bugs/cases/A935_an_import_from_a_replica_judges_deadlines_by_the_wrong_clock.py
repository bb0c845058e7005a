"""If a replica's clock differs from its master's, an import from it must not drop live keys or move deadlines, and exit with 0.

Promise: operations.md, Import: "Keys and fields keep the time that they have left", and all "has been compared with the source".

Trigger: the replica's clock is ten minutes ahead, or with `--behind` behind. The master's and the cluster's are right. In the control all are.
"""

import sys

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import PORT, Client, ask, call
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.servers import redis_server

MASTER, REPLICA, keys = PORT + 2000, PORT + 2001, [f"login:{number}" for number in range(100)]
fleet, master = start_fleet(1, 4), redis_server(MASTER, "--repl-diskless-sync-delay", 0, program="valkey-server")
clock = ["faketime", "--exclude-monotonic", "-f", "+0" if CONTROL else "-10m" if "--behind" in sys.argv else "+10m"]
spawn([*clock, "valkey-server", "--port", REPLICA, "--save", "", "--dir", TMP, "--replicaof", "127.0.0.1", MASTER], f"{TMP}/replica.out")
need(until(lambda: "link_status:up" in str(ask("INFO", "replication", port=REPLICA)), 20), "the replica did not start")
master.many([("SET", "lock", "held", "EX", 3600), *(("SET", key, "player", "EX", 300) for key in keys)])
need(until(lambda: Client(REPLICA)("DBSIZE") == 101, 10), "the replica did not catch up")

code, output = fleet.run("import", f"redis://127.0.0.1:{REPLICA}")
copied, left, due = call(0, "EXISTS", *keys), call(0, "TTL", "lock"), master("TTL", "lock")
finish(
    code == 0 and (copied != 100 or abs(left - due) > 5),
    f"the import exited with {code} ({output.splitlines()[0]}). The target has {copied} of 100 live keys, and {left} s for a key with {due}",
)
