"""One RANDOMKEY makes the `expired` events of a whole shard or database vanish, and the subscriber stays connected.

Promise: P83. docs/contract.md, Messages: "Everyone who subscribed earlier gets it exactly once, or is disconnected. The same holds
for the event of a key's expiry."

Trigger: RANDOMKEY arrives after the deadline of every key of a shard (or of a numbered database), and before the worker's chores
have deleted them all. No fault is needed.

With --control the client polls with EXISTS in place of RANDOMKEY.
"""

import threading
import time

from rig.case import CONTROL, finish_timed, forbid, until
from rig.client import FAST, Client, Err
from rig.cluster import Cluster

KEYS, ROUNDS = 1000, 5
poll = ("EXISTS", "lobby:0:0") if CONTROL else ("RANDOMKEY",)
cluster = Cluster("cluster", "--shards", 4, "--workers", 2)
assert cluster.start()
client, subscriber, heard, closed = Client(FAST), Client(FAST, timeout=None), [], []
assert subscriber("SUBSCRIBE", "__keyevent@0__:expired")[0] == b"subscribe"


def listen():
    try:
        for _ in range(10 * KEYS * ROUNDS):
            heard.append(subscriber.read()[2])
    except OSError:
        closed.append(True)


threading.Thread(target=listen, daemon=True).start()

for round in range(ROUNDS):
    deadline = int(time.time() * 1000) + 700
    assert set(client.many([("SET", f"lobby:{round}:{n}", "open", "PXAT", deadline) for n in range(KEYS)])) == {"OK"}
    assert client("DBSIZE") == KEYS, "the machine is too slow"
    while time.time() < deadline / 1000 + 0.3:
        assert not isinstance(client(*poll), Err)
    assert until(lambda: client("DBSIZE") == 0, 10)
until(lambda: closed or len(heard) >= KEYS * ROUNDS, 8)
assert cluster.status()["worldline"] == 0 or not cluster.log("rolling back"), "there was a rollback"
is_whole = len(heard) == len(set(heard)) == KEYS * ROUNDS
forbid(len(heard) > len(set(heard)) and not closed, f"{len(heard) - len(set(heard))} events came twice")
finish_timed(
    not is_whole and not closed,
    f"{KEYS * ROUNDS} keys expired; the subscriber heard of {len(heard)}, and " + ("was disconnected" if closed else "is still connected"),
)
