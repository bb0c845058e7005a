"""A deleted user reads a value that was written 20 s after ACL DELUSER, and then overwrites it.

Promise: all of a node's ports follow a change within a second, and a deleted user's connections close. P86.

Trigger: before it is deleted, the user pipelines 100 reads of 1 MiB with more commands behind them, and reads no reply. Those wait,
for as long as it likes, and run once it reads. A connection may have 16,384 of them. In Redis the connection closes at once.

--control sends the last two commands only after the wait.
"""

import time

from rig.case import CONTROL, finish, no_scene
from rig.client import DURABLE, FAST, PORT, WORKER_DURABLE, WORKER_FAST, Client
from rig.users import login, start_guarded

start_guarded("user game on >g ~player:* +@all -@dangerous")
operator, ports, thieves = login(port=DURABLE), (FAST, DURABLE, WORKER_FAST, WORKER_DURABLE), {}
operator("SET", "player:{1}:large", b"x" * (1 << 20))


def last_two(port):
    return Client.encode(("GET", f"player:{{1}}:{port}")) + Client.encode(("SET", f"player:{{1}}:{port}", "stolen"))


for port in ports:
    thieves[port] = login("game", "g", port)
    thieves[port].socket.sendall(Client.encode(("GET", "player:{1}:large")) * 100 + (b"" if CONTROL else last_two(port)))
time.sleep(1)
if operator("ACL", "DELUSER", "game") != 1:
    no_scene("the user was not deleted")
time.sleep(20)
read, wrote = [], []
for port, thief in thieves.items():
    operator("SET", f"player:{{1}}:{port}", "new secret")
    replies = []
    try:
        if CONTROL:
            thief.socket.sendall(last_two(port))
        for _ in range(102):
            replies.append(thief.read())
    except (OSError, ValueError):
        pass
    if b"new secret" in replies:
        read.append(f"P+{port - PORT}")
    if operator("GET", f"player:{{1}}:{port}") == b"stolen":
        wrote.append(f"P+{port - PORT}")
finish(
    bool(read or wrote), f"20 s after DELUSER, the user read the new value on {read or 'no port'}, and overwrote it on {wrote or 'no port'}"
)
