# Expected to fail: open bug C690.
"""With named users and no password, a client that does not log in has every right, and nothing says so.

Promise: "Anything beyond a user's rules gets NOPERM". The manual only warns, and `user default off` is refused.
Trigger: the cluster has --acl-file alone. With --control it has --password-file too.
"""

from pathlib import Path

from rig.case import CONTROL, TMP, finish
from rig.cluster import Cluster
from rig.users import PASSWORD, USERS, connect, write_secret

write_secret(USERS, "user reader on >secret %R~* +@read\n")
write_secret(f"{TMP}/password", PASSWORD)
cluster = Cluster("cluster", "--shards", 4, "--workers", 1, "--acl-file", USERS, *(["--password-file", f"{TMP}/password"] if CONTROL else []))
if not cluster.start():
    finish(False, "it refuses to start so")
reply = connect()("FLUSHALL")
warnings = cluster.complaints() + [line for line in Path(cluster.out).read_text().splitlines() if "password" in line]
finish(reply == "OK" and not warnings, f"a stranger's FLUSHALL got {reply!r}, and the warnings are {warnings}")
