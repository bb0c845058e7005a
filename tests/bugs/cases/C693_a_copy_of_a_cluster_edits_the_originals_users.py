# Expected to fail: open bug C693.
"""A user that is added to a copy of a cluster can log in to the original, and empty it.

Promise: of a copy that runs beside its original, "The two never talk". `up` keeps its users so that nothing is opened by mistake.
Trigger: the original was started with `--acl-file D/users.acl`, and the copy is started with no flag. With --control the copy is given its own file.
"""

import os
import time

from rig.case import CONTROL, TMP, finish, need
from rig.client import FAST, PORT
from rig.cluster import Cluster
from rig.processes import sh
from rig.users import PASSWORD, connect, login, write_secret

os.mkdir(f"{TMP}/live")
write_secret(f"{TMP}/live/password", PASSWORD)
write_secret(f"{TMP}/live/users.acl", "user game on >secret ~player:* +@all -@dangerous\n")
live = Cluster("live", "--shards", 4, "--workers", 1, "--password-file", f"{TMP}/live/password", "--acl-file", f"{TMP}/live/users.acl")
need(live.start() and login()("SET", "gold", 100) == "OK", "the cluster did not start")
live.stop()
sh(f"cp -a {TMP}/live {TMP}/trial")

trial = Cluster("trial", *(["--acl-file", f"{TMP}/trial/users.acl"] if CONTROL else []))
trial.port = PORT + 1000
need(live.start(), "the original did not start again")
if not trial.start():
    finish(False, "the copy refuses to start without a file of its own")
added = login(port=FAST + 1000)("ACL", "SETUSER", "tester", "on", "nopass", "~*", "+@all")
time.sleep(1.5)

replies = connect().many([("AUTH", "tester", "anything"), ("FLUSHALL",)])
gold = login()("GET", "gold")
finish(gold != b"100", f"the copy said {added!r}; at the original that user got {[it[:9] for it in replies]}, and the gold is {gold}")
