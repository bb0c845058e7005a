"""Promise: "Everyone who subscribed earlier gets it exactly once, or is disconnected. The same holds for the event of a key's expiry"
(docs/contract.md, Messages; P83).

Trigger: no fault. A client sends `RANDOMKEY` just after the only keys of some shard, or of a numbered database, have passed their
deadline. On the fast and durable ports it runs on every shard, so in database 0 it is enough that one shard has no live key. The keys
go, no `expired` event is ever published, and the subscriber stays connected. The control sends `KEYS *` in its place.
"""

import time

from rig.case import CONTROL, finish_timed, no_scene, say
from rig.client import DURABLE, FAST, Client
from rig.cluster import Cluster, start

KEYS = 30
start(Cluster("a", "--workers", 2))
missed = {}
for database in (0, 1):
    subscriber, client = Client(DURABLE, timeout=3), Client(FAST)
    subscriber("SUBSCRIBE", f"__keyevent@{database}__:expired")
    client("SELECT", database)
    for number in range(KEYS):
        client("SET", f"lease:{number}", 1, "PX", 50)
        end = time.time() + 0.07
        while time.time() < end:
            client(*(("KEYS", "*") if CONTROL else ("RANDOMKEY",)))
            time.sleep(0.001)
    if client("KEYS", "*"):
        no_scene("the keys did not expire")
    heard = set()
    try:
        while len(heard) < KEYS:
            heard.add(subscriber.read()[2])
    except TimeoutError:
        missed[database] = KEYS - len(heard)
    except ConnectionError:
        say("the subscriber was disconnected, which is allowed")
    say(f"database {database}: {KEYS} keys expired, and {len(heard)} events came")
finish_timed(
    bool(missed),
    f"of {KEYS} expiries, a connected subscriber missed so many, by database: {missed}" if missed else "no event was missed in silence",
)
