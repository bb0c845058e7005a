"""If the users' file is away for two seconds, every named user is disconnected and refused, and nothing is logged.

Promise: a mistake in the users' file stops a node from starting; on a running node it is logged, and changes nothing.
A missing `acl_file` does stop a node from starting.

Trigger: `mv users.acl users.acl.old`, and a new file two seconds later.

--control copies the file instead of moving it.
"""

import os
import shutil
import time

from rig.case import CONTROL, finish
from rig.client import attempt
from rig.users import USERS, connect, login, start_guarded, write_secret

LINE = "user game on >g ~* +@all -@dangerous\n"
cluster = start_guarded(LINE)
game = login("game", "g")
(shutil.copy if CONTROL else os.rename)(USERS, USERS + ".old")
time.sleep(2)
fresh = connect()("AUTH", "game", "g")
write_secret(USERS, LINE)
time.sleep(1)
old = attempt(game, "PING")
finish(
    (old, fresh) != ("PONG", "OK"),
    f"the open connection got {old!r}, a new login got {fresh[:9]!r}, and the log has {len(cluster.log('users.acl'))} lines about the file",
)
