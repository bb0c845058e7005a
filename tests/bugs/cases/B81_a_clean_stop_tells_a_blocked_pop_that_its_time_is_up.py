"""Breaks P16. docs/clients.md: a blocking command's "wait counts toward no timeout of the gateway's", and in a clean stop "a blocked
command's connection is closed". Restarting a node may cost time, but never a right answer.

A game server uses redis-py on the durable port, with no pipeline. It pushes a request of 2 KB, and then waits with BLPOP for up to 60 s
for the match. A second later its node is stopped cleanly, as in a rolling restart, and the match is pushed at another node a second
after that. BLPOP gives nil, which says that 60 s have passed with no match. An error or a closed connection would have sent the client
elsewhere.

With --control the node is not stopped.
"""

import threading
import time

import redis
from rig.case import CONTROL, finish
from rig.client import DURABLE
from rig.cluster import start_fleet

fleet = start_fleet(3, 6)
game_server, matchmaker = (redis.Redis(host, DURABLE, socket_timeout=70) for host in ("127.0.0.12", "127.0.0.10"))


def meanwhile():
    time.sleep(1)
    if not CONTROL:
        fleet.running[2].terminate()
    time.sleep(1)
    matchmaker.rpush("match:ann", "bob")


(timeline := threading.Thread(target=meanwhile)).start()
game_server.rpush("requests", "x" * 2000)
began = time.time()
try:
    reply = game_server.blpop("match:ann", 60)
except redis.RedisError as error:
    reply = f"an error ({error})"
waited = time.time() - began
timeline.join()
finish(
    reply is None,
    f"BLPOP with a timeout of 60 s gave {reply} after {waited:.1f} s. The match came after 2 s, "
    f"and the list now holds {matchmaker.lrange('match:ann', 0, -1)}",
)
