"""`accept lost-shards` for shard 0 can delete every library of functions from the sound shards too, and still says `Accepted`.

Promise: "The other shards keep their later writes", and the command's own words, "The other shards keep all that they have".
Also P77.

Trigger: shard 0 is lost, and some client sends `FUNCTION LOAD` of any other library during the outage, as a game server does when it
starts and retries. That load waits in the gateway, and so runs as soon as the shard serves.

With --control the client loads its library only after the command has returned.
"""

import threading
import time

from rig.case import CONTROL, finish, need, say, until
from rig.client import answered
from rig.cluster import Fleet
from rig.loads import library
from rig.slots import key_on

SHARDS = 4
fleet = Fleet("cluster", 3, shards=SHARDS).start()
need(fleet.healthy(), "the cluster did not start")
client, keys = fleet.client(), [key_on(shard, SHARDS) for shard in range(SHARDS)]
need(client("FUNCTION", "LOAD", library("trade")) == b"trade", "the library was not loaded")
need(client.many([["SET", key, "x" * 3_000_000] for key in keys]) == ["OK"] * SHARDS, "the writes failed")
fleet.lose_shard(0)
need(fleet.client()("FCALL", "trade", 1, keys[1]) == b"trade ran", "the sound shards lack the function already")


def start_a_game_server():
    until(lambda: fleet.client()("FUNCTION", "LOAD", "REPLACE", library("chat")) == b"chat", 40, 0)


server = threading.Thread(target=start_a_game_server)
if not CONTROL:
    server.start()
    time.sleep(1)
code, output = fleet.run("accept", "lost-shards", "--yes")
say("accept lost-shards exits with", code, "and says:", output.splitlines()[-1])
if CONTROL:
    server.start()
server.join()
need(fleet.healthy(), "the shard did not come back")
replies = answered(fleet.client().many([["FCALL", "trade", 1, key] for key in keys[1:]]))
finish(replies != [b"trade ran"] * len(replies), f"on the sound shards, the function that was committed before the loss gives {replies}")
