"""A user with the rule -chain runs a chain all the same, by queueing it.

Promise: a rule such as -chain forbids chains.
Trigger: the user sends SESSION BEGIN and MULTI CHAIN. With --control it sends CHAIN.
"""

from rig.case import CONTROL, finish, need
from rig.client import PORT, answered, chain_of
from rig.users import login, start_guarded

STEP = ("INCRBY", "gold", 30)

start_guarded("user game on >secret ~* +@all -chain")
user = login("game", "secret", PORT)
need(user("SESSION", "BEGIN") == "OK", "the session did not begin")
replies = user.many([chain_of(STEP)] if CONTROL else [("MULTI", "CHAIN"), STEP, ("EXEC",)])
gold = answered(user("GET", "gold"))
finish(gold is not None or not replies[0].startswith("NOPERM"), f"the chain got {replies}, and the gold is {gold}")
