"""Promise: "Everyone who subscribed earlier gets it exactly once, or is disconnected. The same holds for the event of a key's expiry"
(docs/contract.md, Messages; P83).

Trigger: no fault. A thousand hashes have one deadline, and each one's field has a deadline a millisecond later. So every key expires
before its field does. About half of them go with no `expired` event, and the subscriber stays connected. It takes over 32 such keys
falling due together on one shard. The more there are, the later the fields' deadlines may be: with 100,000 keys, 20 ms did it. The
control's fields have a minute more.
"""

import time

from rig.case import CONTROL, finish_timed, no_scene
from rig.client import DURABLE, Client
from rig.cluster import Cluster, start

KEYS, ROUNDS = 1000, 3
start(Cluster("a", "--workers", 2))
subscriber, client = Client(DURABLE, timeout=8), Client(DURABLE)
subscriber("SUBSCRIBE", "__keyevent@1__:expired")
client("SELECT", 1)
for round in range(ROUNDS):
    deadline = int(time.time() * 1000) + 3000
    for_fields = deadline + (60000 if CONTROL else 1)
    names = [f"match:{round}:{number}" for number in range(KEYS)]
    client.many(
        [
            command
            for name in names
            for command in [("HSETEX", name, "PXAT", for_fields, "FIELDS", 1, "ann", 1), ("PEXPIREAT", name, deadline)]
        ]
    )
    if time.time() * 1000 > deadline:
        no_scene("the deadline passed while the keys were being written")
heard = set()
try:
    while len(heard) < KEYS * ROUNDS:
        heard.add(subscriber.read()[2])
except TimeoutError:
    pass
except ConnectionError:
    finish_timed(False, "the subscriber was disconnected, which is allowed")
if client("DBSIZE"):
    no_scene("the keys did not expire")
finish_timed(len(heard) < KEYS * ROUNDS, f"{KEYS * ROUNDS} keys expired, and a subscriber that stayed connected heard of {len(heard)}")
