"""Under deploy/tidemark.service, `ACL DELUSER` and `ACL SETUSER` always fail, and the user stays.

Trigger: plain use. The users' file lies beside the config and the other secrets, in /etc/tidemark, owned by the service's user.

No systemd runs here. The node gets the mount that the unit asks for: the config's directory is read-only, unless the
unit's `ProtectSystem`, `ReadWritePaths` or `ConfigurationDirectory` says otherwise. --control leaves it writable.
"""

import os
import time
from pathlib import Path

from rig.case import CONTROL, TMP, finish, need
from rig.client import durable
from rig.cluster import Fleet
from rig.processes import sh
from rig.users import PASSWORD, write_secret

unit = [
    line.strip().split("=", 1)
    for line in Path("deploy/tidemark.service").read_text().splitlines()
    if "=" in line and not line.startswith("#")
]


def values(name):
    return [word.lstrip("-+") for key, value in unit if key == name for word in value.split()]


is_read_only = (
    {"strict", "full"} & set(values("ProtectSystem"))
    and "/etc/tidemark" not in values("ReadWritePaths")
    and "tidemark" not in values("ConfigurationDirectory")
)
etc = f"{TMP}/etc-tidemark"
os.makedirs(etc)
Path(f"{etc}/users.acl").write_text("user game on >a-long-secret ~player:* +@all -@dangerous\n")
write_secret(f"{etc}/password", PASSWORD)
write_secret(f"{etc}/peer-secret", "the-peer-secret")
if is_read_only and not CONTROL:
    sh(f"mount --bind -o ro {etc} {etc}")
files = {"acl_file": f"{etc}/users.acl", "password_file": f"{etc}/password", "peer_secret_file": f"{etc}/peer-secret"}
need(Fleet("fleet", 1, shards=2, **files).start().healthy(), "the cluster did not start")
replies = durable(0).many([("AUTH", PASSWORD), ("ACL", "DELUSER", "game"), ("ACL", "SETUSER", "queue", "on", ">another-secret")])[1:]
time.sleep(1)
login = durable(0)("AUTH", "game", "a-long-secret")
finish(
    replies != [1, "OK"] or login == "OK",
    f"DELUSER and SETUSER gave {[str(it).replace(TMP, '') for it in replies]}; the deleted user's AUTH gave {login[:9]!r}",
)
