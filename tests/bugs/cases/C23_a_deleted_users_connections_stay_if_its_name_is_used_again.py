"""After ACL DELUSER, whoever had the leaked password stays logged in at the workers' ports, if the user is made anew at once.

Promise: all of a node's ports follow a change within a second, and a deleted user's connections close.

Trigger: `ACL DELUSER game`, and then `ACL SETUSER game on >new ...`. There is no CLIENT KILL, and `<old` closes nothing, so
this is the one way to throw out a thief without a restart. Redis and Valkey close the connections.

--control waits two seconds between the two commands.
"""

import time

from rig.case import CONTROL, finish_timed, no_scene
from rig.client import DURABLE, FAST, PORT, WORKER_DURABLE, WORKER_FAST, attempt
from rig.users import login, start_guarded

start_guarded("user game on >leaked ~player:* +@all -@dangerous")
thieves = {port: login("game", "leaked", port) for port in (PORT, FAST, DURABLE, WORKER_FAST, WORKER_DURABLE)}
operator = login()
if operator("ACL", "DELUSER", "game") != 1:
    no_scene("the user was not deleted")
if CONTROL:
    time.sleep(2)
if operator("ACL", "SETUSER", "game", "on", ">new", "~player:*", "+@all", "-@dangerous") != "OK":
    no_scene("the user was not made")
time.sleep(5)
still = [f"P+{port - PORT}" for port, thief in thieves.items() if attempt(thief, "SET", "player:1", "stolen") == "OK"]
finish_timed(bool(still), f"5 s after DELUSER, the deleted user's connections could write on {still or 'no port'}")
