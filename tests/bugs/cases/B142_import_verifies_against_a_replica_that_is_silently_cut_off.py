"""Promise: operations.md, Import from Redis: "move the clients once it exits with 0" (P183).

Trigger: the source is a replica whose master's packets are dropped, so it still calls its link up.
In the control nothing is dropped.
"""

from rig.case import CONTROL, finish, need, until
from rig.client import answered
from rig.cluster import start_fleet
from rig.network import nft
from rig.servers import redis_server

fleet, master = start_fleet(1, 4), redis_server(7000, "--repl-diskless-sync-delay", 0)
replica = redis_server(7001, "--replicaof", "127.0.0.1", 7000)
master("SET", "gold", 100)
need(until(lambda: replica("GET", "gold") == b"100", 30), "the replica did not catch up")
if not CONTROL:
    port = int(master("CLIENT", "LIST", "TYPE", "replica").split(b" addr=127.0.0.1:")[1].split()[0])
    nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp sport 7000 tcp dport {port} drop; }}; }}")
need(master("SET", "gold", 70) == "OK", "a write failed")
status, words = fleet.run("import", "127.0.0.1:7001", timeout=150)
need(status == 0 or (not CONTROL and "is a replica" in words), words)
gold = answered(fleet.client()("GET", "gold"))
finish(status == 0 and gold != b"70", f"the master has 70 and the target {gold}; import exits with {status}: {words}")
