"""`import` without `--overwrite` replaces a library of functions that the cluster already has, and says nothing of it.

Promise: no command "overwrites the only copy of anything unless it was asked to", and P77. For keys, `import` refuses unless it is
given `--overwrite`, and `restore` refuses a cluster that has functions.

Trigger: two Redis servers are brought into one cluster, each into a database of its own, and each has a library of the same name. That
may be two releases of one library, or `mylib` from Redis's manual.

With --control the two libraries have different names.
"""

from rig.case import CONTROL, finish, need, say
from rig.client import answered
from rig.cluster import Fleet
from rig.servers import redis_server


def code(name, function):
    return f"#!lua name={name}\nredis.register_function('{function}', function() return '{function} ran' end)"


fleet = Fleet("cluster", 1, shards=4).start()
need(fleet.healthy(), "the cluster did not start")
client = fleet.client()
client.many([["SET", "gold", 100], ["FUNCTION", "LOAD", code("mylib", "trade")]])
need(client("FCALL", "trade", 1, "gold") == b"trade ran", "the cluster's own function does not run")

redis_server(7000).many([["SET", "room", 1], ["FUNCTION", "LOAD", code("chatlib" if CONTROL else "mylib", "chat")]])
status, output = fleet.run("import", "redis://127.0.0.1:7000", "--database", 1)
say(output.splitlines()[0])
reply = answered(client("FCALL", "trade", 1, "gold"))
finish(reply != b"trade ran", f"import without --overwrite exits with {status}, and the cluster's own function then gives {reply!r}")
