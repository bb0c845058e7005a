"""`import --overwrite` keeps keys that the source has deleted, and still says `verified against the source`, if the source answers
`EXISTS` with an error.

Promise: it "deletes what the source no longer has". "If it exits with 0, all ... has been compared with the source".

Trigger: the import logs in to Redis as a user that may not run `EXISTS`. An operator who grants commands one by one, until the import
stops complaining, ends with such a user, since no run ever complains of that command.

With --control the user may run `EXISTS` too.
"""

from rig.case import CONTROL, finish, need, say
from rig.client import answered
from rig.cluster import Fleet
from rig.servers import redis_server

fleet = Fleet("cluster", 1, shards=4).start()
need(fleet.healthy(), "the cluster did not start")
source = redis_server(7000)
rights = ["+command", "+info", "+select", "+scan", "+type", "+get", "+pexpiretime", "+memory", "+function|list"] + ["+exists"] * CONTROL
need(source("ACL", "SETUSER", "mover", "on", ">secret", "~*", *rights) == "OK", "the user was not made")
source.many([["SET", f"item:{n}", "unsold"] for n in range(100)])

url = "redis://mover:secret@127.0.0.1:7000"
fleet.run("import", url)
source("DEL", *[f"item:{n}" for n in range(60)])
status, output = fleet.run("import", url, "--overwrite")
say(output.splitlines()[0])
count = answered(fleet.client()("DBSIZE"))
finish(status == 0 and count != 40, f"import --overwrite exits with {status}. The source has 40 keys, and the cluster {count}")
