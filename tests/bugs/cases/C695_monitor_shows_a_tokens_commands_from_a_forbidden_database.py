# Expected to fail: open bug C695.
"""MONITOR shows a user the keys and values of a database that it may not SELECT, and calls them database 0's.

Promise: "A user sees only databases that it may SELECT."
Trigger: a token of database 2 is used on a connection that is in database 0, as from a shared pool. With --control that connection is in database 2.
"""

from rig.case import CONTROL, finish, need
from rig.client import next_token
from rig.users import login, start_guarded

start_guarded("user watcher on >secret ~* &* +@all -select +select|0")
need(login("watcher", "secret")("SELECT", 2).startswith("NOPERM"), "the watcher may select database 2")
watcher, maker, pooled = login("watcher", "secret"), login(), login()
need(watcher("MONITOR") == maker("SELECT", 2) == pooled("SELECT", 2 if CONTROL else 0) == "OK", "no scene")
next_token(pooled("SESSION", "DO", maker("SESSION", "NEW"), "SET", "card:ann", "4111-1111"))
need(maker("GET", "card:ann") == b"4111-1111", "the write is not in database 2")
login()("SET", "last", 1)
lines = []
while '"last"' not in (line := watcher.read()):
    lines.append(line)
shown = [line for line in lines if "card:ann" in line]
finish(shown, f"of database 2, the watcher was shown {shown}")
