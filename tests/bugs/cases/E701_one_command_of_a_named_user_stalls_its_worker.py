# Expected to fail: open bug E701.
"""One command of a named user keeps a worker from all its other clients for a second or more.

Promise: nothing that a client sends harms another, and a chain of over 64 commands gets an error.
Trigger: a user with some hundred rules sends a CHAIN of half a million steps, which are all checked against the rules before they are counted.
With --hello, a user with no rights at all sends a HELLO that gives its password 349,000 times. With --control, `default` sends the same.
"""

import sys
import time

from rig.case import CONTROL, finish_timed, in_background, need
from rig.client import WORKER_FAST
from rig.users import PASSWORD, login, start_guarded

start_guarded("user nobody on >secret")
other = login()
allowed = [f"+{command[0].decode()}" for command in other("COMMAND")]
categories = ["+@connection", "+@read", "+@write", "+@transaction", "+@pubsub", "+@scripting", "+@blocking", "-@admin", "-@dangerous"]
need(other("ACL", "SETUSER", "game", "on", ">secret", "~*", *categories, *allowed, "-@admin", "-@dangerous", "+@write", "+@read") == "OK", "no scene")

name, password = ("default", PASSWORD) if CONTROL else ("nobody" if "--hello" in sys.argv else "game", "secret")
user = login(name, password, WORKER_FAST)
request = user.encode(["HELLO", 2, *["AUTH", name, password] * 349_000] if "--hello" in sys.argv else ["CHAIN", *[1, "SELECT"] * 524_000])
sending = in_background(lambda: (user.socket.sendall(request), user.read()))

longest = 0.0
while sending.is_alive():
    began = time.time()
    other("GET", "gold")
    longest = max(longest, time.time() - began)
finish_timed(longest > 0.5, f"another client's read waited {longest:.2f} s")
