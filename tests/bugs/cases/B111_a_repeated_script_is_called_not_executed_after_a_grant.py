"""A repeated SESSION DO of a script that has run gets BADTOKEN, "not executed", if its user was given one more right meanwhile.

Promise: P26, a DO that a client repeats gives its original reply. P29, a command that got BADTOKEN has no effect. The guide makes an
exception only for RETRY.

Trigger: a stock client resends a DO whose reply it lost, and an operator has just granted the user an unrelated channel.

--control grants nothing.
"""

from rig.case import CONTROL, finish, no_scene
from rig.client import DURABLE, is_refused
from rig.users import login, start_guarded

start_guarded("user game on >g ~player:* +@all -@dangerous")
operator, game = login(port=DURABLE), login("game", "g")
operator("SET", "player:1", 100)
command = ("SESSION", "DO", game("SESSION", "NEW"), "EVAL", "return redis.call('DECRBY', KEYS[1], 30)", 1, "player:1")
if game(*command)[1] != 70:
    no_scene("the script did not run")
if not CONTROL:
    operator("ACL", "SETUSER", "game", "&chat:*")
reply = login("game", "g")(*command)
finish(
    is_refused(reply) and not reply.startswith("INDOUBT"),
    f"the repeat got {reply[:8] if is_refused(reply) else reply[1]}, and 100 gold is {int(operator('GET', 'player:1'))}",
)
