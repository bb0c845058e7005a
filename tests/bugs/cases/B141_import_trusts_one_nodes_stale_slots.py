"""Promise: `import` copies "every master of a cluster", and exits with 0 only once all has been compared with the source (P181, P183).
Its help says to name "any node of a Redis Cluster". Sibling of B134.

Trigger: the node that is named is a replica whose cluster bus is cut. Since then, a master has been added and has taken a slot. Every
master says `cluster_state:ok`, and nothing moves during the import. It says that all is verified, but lacks the new master's keys.
In the control the replica is not cut off.
"""

from rig.case import CONTROL, finish, need, until
from rig.cluster import start_fleet
from rig.network import nft
from rig.servers import redis_cluster, redis_server
from rig.slots import slot

fleet, masters = start_fleet(1, 4), redis_cluster([7000, 7001, 7002])
keys, moving = [f"{{guild}}{number}" for number in range(100)], slot("guild")
old, new = masters[moving * 3 // 16384], redis_server(7003, "--cluster-enabled", "yes")
replica = redis_server(7004, "--cluster-enabled", "yes", "--bind-source-addr", "127.0.0.2")
old_id, new_id = old("CLUSTER", "MYID"), new("CLUSTER", "MYID")
need({masters[slot(key) * 3 // 16384]("SET", key, 1) for key in "abc"} == {"OK"}, "a write failed")
need(set(old.many([("SET", key, 1) for key in keys])) == {"OK"}, "a write failed")
replica("CLUSTER", "MEET", "127.0.0.1", 7000)
need(until(lambda: b"cluster_state:ok" in replica("CLUSTER", "INFO"), 30), "the replica did not join")
need(replica("CLUSTER", "REPLICATE", old_id) == "OK", "it is no replica")
if not CONTROL:
    nft("table ip cut { chain c { type filter hook input priority 0; tcp dport 17004 drop; ip saddr 127.0.0.2 drop; }; }")

new("CLUSTER", "MEET", "127.0.0.1", 7000)
need(until(lambda: all(new_id in it("CLUSTER", "NODES") for it in masters), 60), "the new master did not join")
need(until(lambda: b"cluster_state:ok" in new("CLUSTER", "INFO"), 60), "the new master does not serve")
need(new("CLUSTER", "SETSLOT", moving, "IMPORTING", old_id) == old("CLUSTER", "SETSLOT", moving, "MIGRATING", new_id) == "OK", "no move")
need(old("MIGRATE", "127.0.0.1", 7003, "", 0, 20000, "KEYS", *keys) == "OK", "no keys moved")
need({it("CLUSTER", "SETSLOT", moving, "NODE", new_id) for it in [new, *masters]} == {"OK"}, "the move did not end")
need(not CONTROL or until(lambda: "7003" in str(replica("CLUSTER", "SLOTS")), 60), "the replica did not hear of the move")
status, words = fleet.run("import", "127.0.0.1:7004")
count, total = fleet.client()("DBSIZE"), len(keys) + 3
need(status == 0 or not CONTROL, words)
finish(status == 0 and count < total, f"import copied {count} of {total} keys, and exits with {status}: {words.splitlines()[0]}")
