# Expected to fail: open bug E702.
"""Every file that Valkey's ACL SAVE writes has a line for `default`, and a node refuses to start with that.

Promise: "Valkey 9.1's file of users can be read."
Trigger: the file is as Valkey saved it, where `default` has every right and the cluster's own password. With --control that line is deleted.
"""

from pathlib import Path

from rig.case import CONTROL, TMP, finish, need
from rig.servers import redis_server
from rig.users import PASSWORD, connect, guarded

saved = Path(TMP, "valkey.acl")
saved.touch()
valkey = redis_server(16000, "--aclfile", saved, program="valkey-server")
edits = [("SETUSER", "game", "on", ">secret", "~player:*", "+@all", "-@dangerous"), ("SETUSER", "default", f">{PASSWORD}"), ("SAVE",)]
need(valkey.many([("ACL", *edit) for edit in edits]) == ["OK"] * 3, "Valkey did not save its users")

cluster = guarded("\n".join(line for line in saved.read_text().splitlines() if not (CONTROL and line.startswith("user default"))))
works = cluster.start(20) and connect()("AUTH", "game", "secret") == "OK"
finish(not works, f"the user logs in: {works}; the node said {Path(cluster.out).read_text().strip()[-200:]!r}")
