# Expected to fail: open bug C691.
"""ACL DELUSER is answered 1, the user logs in at another gateway, and nothing tells the operator that the nodes' users differ.

Promise: "To shut someone out at once, use ACL DELUSER", on what clients are told to treat as a single Redis server. The manual only warns.
Trigger: it is sent once, as through a load balancer. With --control it is sent to every node.
"""

import os
import shutil
import time

from rig.case import BIN, CONTROL, TMP, finish, need
from rig.client import fast
from rig.cluster import Fleet
from rig.processes import spawn
from rig.users import PASSWORD, write_secret

write_secret(f"{TMP}/password", PASSWORD)
write_secret(f"{TMP}/peer-secret", "the-peer-secret")
fleet = Fleet("fleet", 3, shards=6, password_file=f"{TMP}/password", peer_secret_file=f"{TMP}/peer-secret", acl_file="users.acl")
fleet.write_config()
for node in fleet.nodes:
    os.mkdir(etc := f"{TMP}/etc-{node}")
    write_secret(f"{etc}/users.acl", "user leaver on >secret ~* +@all -@dangerous\n")
    spawn([BIN, "node", "--config", shutil.copy(fleet.config, etc), "--id", node], f"{fleet.dir}/{node}.log")
need(fleet.healthy(60), "the cluster did not start")

for node in fleet.nodes if CONTROL else [0]:
    need(fast(node).many([("AUTH", PASSWORD), ("ACL", "DELUSER", "leaver")])[0] == "OK", "no scene")
time.sleep(5)
admits = [node for node in fleet.nodes if fast(node)("AUTH", "leaver", "secret") == "OK"]
finish(admits and not fleet.complaints(), f"the user logs in at nodes {admits}, and status says {fleet.complaints() or 'healthy'}")
