# Expected to fail: open bug D700.
"""After one ACL SETUSER that is answered OK, no user can be deleted, and the node does not start again.

Promise: ACL SETUSER and DELUSER change a user, and a cluster that is run again recovers.
Trigger: a key pattern has a zero byte, as keys with binary parts do. With --control it has a colon there.
"""

from rig.case import CONTROL, finish
from rig.users import connect, login, start_guarded

cluster = start_guarded("user leaver on >secret ~* +@all")
added = login()("ACL", "SETUSER", "game", "on", ">other", b"~player:*" if CONTROL else b"~player\0*", "+@all")
deleted = login()("ACL", "DELUSER", "leaver")
stays = connect()("AUTH", "leaver", "secret") == "OK"
cluster.stop()
starts = cluster.start(20)
finish(stays or not starts, f"SETUSER got {added!r}; DELUSER got {deleted!r}; the user still logs in: {stays}; the cluster starts again: {starts}")
