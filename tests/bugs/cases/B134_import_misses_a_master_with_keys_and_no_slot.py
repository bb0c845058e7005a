"""Promise: `import` copies "every master of a cluster", and exits with 0 only once all has been compared with the source (P181, P183).

Trigger: a master was once added to a Redis Cluster, and the move of its first slot was abandoned half way. Redis serves every key, by
`ASK`, and nothing moves during the import. It says that all is verified, but lacks the keys that the new master has.
In the control that move was finished.
"""

from rig.case import CONTROL, finish, need, until
from rig.cluster import start_fleet
from rig.servers import redis_cluster, redis_server
from rig.slots import slot

fleet, masters = start_fleet(1, 4), redis_cluster([7000, 7001, 7002])
keys, moving = [f"{{guild}}{number}" for number in range(100)], slot("guild")
old, new = masters[moving * 3 // 16384], redis_server(7003, "--cluster-enabled", "yes")
need(set(old.many([("SET", key, 1) for key in keys])) == {"OK"}, "a write failed")
new("CLUSTER", "MEET", "127.0.0.1", 7000)
old_id, new_id = old("CLUSTER", "MYID"), new("CLUSTER", "MYID")
need(until(lambda: all(new_id in it("CLUSTER", "NODES") for it in masters), 30), "the new master did not join")
need(until(lambda: b"cluster_state:ok" in new("CLUSTER", "INFO"), 30), "the new master does not serve")
need(new("CLUSTER", "SETSLOT", moving, "IMPORTING", old_id) == old("CLUSTER", "SETSLOT", moving, "MIGRATING", new_id) == "OK", "no move")
need(old("MIGRATE", "127.0.0.1", 7003, "", 0, 20000, "KEYS", *keys[: 100 if CONTROL else 50]) == "OK", "no keys moved")
for master in [new, *masters] if CONTROL else []:
    master("CLUSTER", "SETSLOT", moving, "NODE", new_id)
status, words = fleet.run("import", "127.0.0.1:7000")
count = fleet.client()("DBSIZE")
finish(status == 0 and count < len(keys), f"import copied {count} of {len(keys)} keys, and exits with {status}: {words.splitlines()[0]}")
