# Expected to fail: open bug C696.
"""A user's write runs long after ACL SETUSER has taken its rights, though it had reached no shard by then.

Promise: "Commands that are still waiting in a pipeline get the new rules too."
Trigger: the write waits for a stopped node, on a connection that waits out outages, as socket.io's and BullMQ's do. With --control it is sent after the change.
"""

import time

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import DURABLE, answered
from rig.cluster import start_fleet
from rig.slots import keys_by_shard
from rig.users import PASSWORD, USERS, login, write_secret

write_secret(f"{TMP}/password", PASSWORD)
write_secret(f"{TMP}/peer-secret", "the-peer-secret")
write_secret(USERS, "user game on >secret ~* &* +@all -@dangerous\n")
fleet = start_fleet(3, 6, copies=1, password_file=f"{TMP}/password", peer_secret_file=f"{TMP}/peer-secret", acl_file=USERS)
key = keys_by_shard(6)[need(until(lambda: fleet.shards_on(2), 20), "node 2 has no shard")[0]]
owner, user = login(port=DURABLE), login("game", "secret", DURABLE)
need(owner("SET", key, "right") == "OK" and user("PUBLISH", "socket.io#/#", "hello") == 0, "no scene")

fleet.stop(2)
if not CONTROL:
    user.send(("SET", key, "forbidden"))
time.sleep(0.5)
need(owner("ACL", "SETUSER", "game", "-@all", "resetkeys") == "OK", "the rules were not taken")
if CONTROL:
    user.send(("SET", key, "forbidden"))
time.sleep(6)
need(fleet.start(2).healthy(60), "the node did not come back")
reply = user.read()
value = answered(owner("GET", key))
finish(value != b"right", f"6 s after its user lost every right, the write got {reply[:30]!r}, and the key holds {value}")
