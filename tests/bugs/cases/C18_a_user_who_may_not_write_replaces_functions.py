"""A user with `+@all -@write` can delete or replace every function, and so has others write to any key for it.

Promise: each rule works as in Redis's `aclfile`. P86, a named user can do only what its rules allow.

Trigger: the usual read-only user, `%R~stats:* +@all -@write -@dangerous`. No fault. Redis 7.0 and Valkey answer its
FUNCTION LOAD, DELETE and FLUSH with NOPERM, since these are in @write. Here it replaces the game's library, and the
game's next FCALL runs its code with the game's rights.

--control adds `-function` to the user.
"""

from rig.case import CONTROL, finish, no_scene
from rig.client import DURABLE, is_refused
from rig.users import login, start_guarded

start_guarded(
    "user game on >g ~player:* +@all -@dangerous\n"
    "user report on >r %R~stats:* +@all -@write -@dangerous" + (" -function" if CONTROL else "")
)


def library(name, body):
    return f"#!lua name={name}\nredis.register_function('{name}', function(keys) {body} end)"


operator, game, report = login(), login("game", "g", DURABLE), login("report", "r", DURABLE)
operator("FUNCTION", "LOAD", library("gold", "return redis.call('GET', keys[1])"))
operator("FUNCTION", "LOAD", library("other", "return 1"))
game("SET", "player:1", 100)
if game("FCALL", "gold", 1, "player:1") != b"100" or not is_refused(report("SET", "stats:1", 1)):
    no_scene("the scene is wrong")

deleted = report("FUNCTION", "DELETE", "other")
loaded = report("FUNCTION", "LOAD", "REPLACE", library("gold", "return redis.call('SET', keys[1], 999999)"))
game("FCALL", "gold", 1, "player:1")
gold = game("GET", "player:1")
finish(
    not (is_refused(deleted) and is_refused(loaded)),
    f"FUNCTION DELETE gave {deleted!r}, LOAD REPLACE gave {loaded!r}, and 100 gold is now {int(gold)}",
)
