"""Promise: operations.md, Import from Redis: stop the clients, run it with `--overwrite`, and "move the clients once it exits with 0" (P183).

Trigger: to spare the master, the source is its replica, whose link has broken since the first run. The replica's `INFO` says so. The last
run still says that all is verified, and the target lacks every write since the break.
In the control the link stays up.
"""

from rig.case import CONTROL, finish, need, until
from rig.client import answered
from rig.cluster import start_fleet
from rig.servers import redis_server

fleet, master = start_fleet(1, 4), redis_server(7000, "--repl-diskless-sync-delay", 0)
replica = redis_server(7001, "--replicaof", "127.0.0.1", 7000)
master("SET", "gold", 100)
need(until(lambda: replica("GET", "gold") == b"100", 30), "the replica did not catch up")
need(fleet.run("import", "127.0.0.1:7001")[0] == 0, "the first run failed")
if not CONTROL:  # The master gets a new password, and the replica does not.
    master("CONFIG", "SET", "requirepass", "new")
    master("CLIENT", "KILL", "TYPE", "replica")
    need(until(lambda: b"master_link_status:down" in replica("INFO", "replication"), 30), "the link did not break")
need(master("SET", "gold", 70) == "OK", "a write failed")
need(not CONTROL or until(lambda: replica("GET", "gold") == b"70", 30), "the replica did not catch up")
status, words = fleet.run("import", "127.0.0.1:7001", "--overwrite")
gold = answered(fleet.client()("GET", "gold"))
finish(status == 0 and gold != b"70", f"the master has 70 and the target {gold}; import exits with {status}: {words.splitlines()[0]}")
