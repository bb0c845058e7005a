"""A deleted user can still log in and write at the workers' ports, for as long as other users are being added.

Promise: all of a node's ports follow a change within a second, and a deleted user's connections close.

Trigger: ACL DELUSER while a script adds or changes other users, more than five times a second. Here it adds ten a second.

--control adds no users meanwhile.
"""

import time

from rig.case import CONTROL, finish_timed, no_scene
from rig.client import WORKER_DURABLE, WORKER_FAST, attempt
from rig.users import connect, login, start_guarded

start_guarded("user game on >leaked ~player:* +@all -@dangerous")
operator, thief = login(), login("game", "leaked", WORKER_DURABLE)
if operator("ACL", "DELUSER", "game") != 1:
    no_scene("the user was not deleted")
deleted_at, last_write, last_login = time.time(), 0, 0
for number in range(100):
    if not CONTROL and operator("ACL", "SETUSER", f"tenant{number}", "on", ">secret") != "OK":
        no_scene("a user was not made")
    since = time.time() - deleted_at
    if attempt(thief, "SET", "player:1", "stolen") == "OK":
        last_write = since
    if connect(WORKER_FAST)("AUTH", "game", "leaked") == "OK":
        last_login = since
    time.sleep(max(0, deleted_at + (number + 1) / 10 - time.time()))
finish_timed(
    max(last_write, last_login) > 1.5,
    f"the deleted user last wrote {last_write:.1f} s after DELUSER, and last logged in after {last_login:.1f} s, of 10 s",
)
