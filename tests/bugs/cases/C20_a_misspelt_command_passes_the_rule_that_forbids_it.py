"""A user runs a command that its rules forbid by name, by sending the byte 0x7F in place of the name's underscore.

Promise: P86, a named user can do only what its rules allow, on any port.

Trigger: `+@all -fcall -fcall_ro`, or the like for EVAL_RO, EVALSHA_RO, SORT_RO, BITFIELD_RO or GEORADIUS_RO. The user sends
"FCALL\\x7fRO". It runs, and from then on so does the proper spelling on that connection. Redis says "unknown command".

--control sends only the proper spelling.
"""

from rig.case import CONTROL, finish, no_scene
from rig.client import DURABLE, FAST, PORT, WORKER_DURABLE, WORKER_FAST, is_refused
from rig.users import login, start_guarded

start_guarded("user limited on >p ~* +@all -fcall -fcall_ro -eval -eval_ro -evalsha -evalsha_ro -sort -sort_ro")
operator = login(port=DURABLE)
operator(
    "FUNCTION",
    "LOAD",
    "#!lua name=l\nredis.register_function{function_name='f', callback=function() return 'ran' end, flags={'no-writes'}}",
)
operator("RPUSH", "list", 2, 1)
ran, tried = [], 0
for port in PORT, FAST, DURABLE, WORKER_FAST, WORKER_DURABLE:
    client = login("limited", "p", port)
    for name, *args in ("FCALL_RO", "f", 1, "k"), ("EVAL_RO", "return 'ran'", 1, "k"), ("SORT_RO", "list"):
        if not client(name, *args).startswith("NOPERM"):
            no_scene(f"{name} was not refused at first")
        spelt = name if CONTROL else name.replace("_", "\x7f")
        replies = [client(spelt, *args), client(name, *args)]
        tried += 1
        if not all(map(is_refused, replies)):
            ran.append((spelt, replies))
finish(
    bool(ran), f"{len(ran)} of {tried} forbidden commands ran" + (f", such as {ran[0][0]!r} and then FCALL_RO: {ran[0][1]}" if ran else "")
)
