"""A user's script is refused a subcommand that the user may run, and so stops half-way. Some SORTs and GEORADIUSes are refused too.

Promise: P86 and the guide, "A script has its user's rights". Each rule works as in Redis. Redis 7.0 and Valkey run all of these.

Trigger: `+xgroup|create` and a script that calls it; `SORT own STORE own`; `SORT own BY nosort`; a member that is called "store"; or
`SORT_RO ... BY` with `%R~*`.

--control gives the users `~* +@all`.
"""

from rig.case import CONTROL, finish, no_scene
from rig.client import DURABLE, answered, is_refused
from rig.users import login, start_guarded

users = {"queue": "~* +eval +set +xgroup|create", "own": "~{a}* +@all", "reader": "%R~* +@read"}
start_guarded("\n".join(f"user {name} on >p {'~* +@all' if CONTROL else rules}" for name, rules in users.items()))
login(port=DURABLE)("GEOADD", "{a}map", 1, 1, "store")
if login("queue", "p")("XGROUP", "CREATE", "direct", "g", "$", "MKSTREAM") != "OK":
    no_scene("the user may not run it directly")
SCRIPT = "redis.call('SET', KEYS[1], 1) return redis.call('XGROUP', 'CREATE', KEYS[2], 'g', '$', 'MKSTREAM')"
cases = [
    ("queue", ["EVAL", SCRIPT, 2, "{q}made", "{q}jobs"]),
    ("own", ["SORT", "{a}l", "STORE", "{a}d"]),
    ("own", ["SORT", "{a}l", "BY", "nosort"]),
    ("own", ["GEORADIUSBYMEMBER", "{a}map", "store", "1", "km"]),
    ("reader", ["SORT_RO", "{a}l", "BY", "{a}w*"]),
]
refused = [command[0] for user, command in cases if is_refused(answered(login(user, "p")(*command)))]
finish(bool(refused), f"{len(refused)} of {len(cases)} allowed commands were refused: {refused}")
