# Expected to fail: open bug C694.
"""A user that has lost a database goes on reading and writing it, from new connections, with a token that it kept.

Promise: "Anything beyond a user's rules gets NOPERM, also in ... SESSION DO", and `-select +select|0` keeps a user to database 0.
Trigger: the user sends its commands with a token from before the change. With --control it selects the database again.
"""

from rig.case import CONTROL, finish, need
from rig.client import answered
from rig.users import login, start_guarded

start_guarded("user game on >secret ~* &* +@all -@dangerous")
owner, user = login(), login("game", "secret")
need(user("SELECT", 2) == owner("SELECT", 2) == "OK", "no scene")
token = user("SESSION", "NEW")
user("QUIT")

need(owner("ACL", "SETUSER", "game", "-select", "+select|0") == "OK", "the rule was not taken")
need(answered(owner("SET", "gold", 100)) == "OK", "no scene")
user = login("game", "secret")
replies = user.many([("SELECT", 2), ("INCRBY", "gold", 5)] if CONTROL else [("SESSION", "DO", token, "INCRBY", "gold", 5)])
gold = answered(owner("GET", "gold"))
finish(gold != b"100", f"the user got {replies[-1][-1:] if isinstance(replies[-1], list) else replies}, and database 2's gold is {gold}")
