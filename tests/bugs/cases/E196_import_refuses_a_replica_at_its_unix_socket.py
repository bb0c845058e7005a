"""Promise: `import` copies a replica that has caught up, if its master can be reached too (operations.md; P181).

Trigger: the replica is named by its Unix socket. In the control it is named by its port.
"""

from rig.case import CONTROL, TMP, finish_timed, need, until
from rig.cluster import start_fleet
from rig.servers import redis_server

fleet, master = start_fleet(1, 4), redis_server(7000, "--repl-diskless-sync-delay", 0)
replica = redis_server(7001, "--unixsocket", f"{TMP}/replica.sock", "--replicaof", "127.0.0.1", 7000)
master("SET", "gold", 100)
need(until(lambda: replica("GET", "gold") == b"100", 30), "the replica did not catch up")
status, words = fleet.run("import", "127.0.0.1:7001" if CONTROL else f"redis+unix://{TMP}/replica.sock")
need(status == 0 or "is a replica" in words, words)
finish_timed(status != 0, words)
