"""A slip in the users' file puts the user's password in the log, once for every process of the node.

Promise: P66, secrets are in no argument or log.

Trigger: `user game on > secret`, with a space after the `>`, or without the `>`. The operator mends the slip, and the password
that is then in use stays in the log. Redis and Valkey name the line and say "Syntax error", without the word.

--control makes another slip, in a command's name.
"""

import time

from rig.case import CONTROL, finish, need, until
from rig.users import USERS, login, start_guarded, write_secret

SECRET = "Zk3-the-games-own-password"
cluster = start_guarded("")
write_secret(USERS, f"user game on >{SECRET} ~* +gte\n" if CONTROL else f"user game on > {SECRET} ~* +get\n")
need(until(lambda: cluster.log("line 1"), 5), "the mistake was not logged")
time.sleep(1)
write_secret(USERS, f"user game on >{SECRET} ~* +get\n")
time.sleep(1.5)
login("game", SECRET)
lines = cluster.log(SECRET)
finish(
    bool(lines),
    f"{len(lines)} lines of the log hold the password that is in use" + (f": {lines[0].split('users.acl, ')[-1]}" if lines else ""),
)
