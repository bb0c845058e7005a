"""A hash whose fields expire with it often gives no `expired` event, and the subscriber stays connected.

Promise: P83. docs/contract.md, Messages: "Everyone who subscribed earlier gets it exactly once, or is disconnected. The same holds
for the event of a key's expiry."

Trigger: a hash and its fields have one deadline. Then either other keys of its shard expire in the same moment, or an HGET of its
field arrives in the few milliseconds before the worker's chores delete the key. No fault is needed.

With --control the fields have no deadlines of their own.
"""

import threading
import time

from rig.case import CONTROL, finish_timed, forbid, until
from rig.client import FAST, Client, Err
from rig.cluster import Cluster

UNREAD, READ = 1000, 20
cluster = Cluster("cluster", "--shards", 4, "--workers", 2)
assert cluster.start()
client, subscriber, heard, closed = Client(FAST), Client(FAST, timeout=None), [], []
assert subscriber("SUBSCRIBE", "__keyevent@0__:expired")[0] == b"subscribe"


def listen():
    try:
        for _ in range(10 * UNREAD):
            heard.append(subscriber.read()[2].split(b":")[0])
    except OSError:
        closed.append(True)


threading.Thread(target=listen, daemon=True).start()


def hash_until(key, deadline):
    own = () if CONTROL else ("PXAT", deadline)
    return [("HSETEX", key, *own, "FIELDS", 1, "from", "ann"), ("PEXPIREAT", key, deadline), ("EXISTS", key)]


deadline = int(time.time() * 1000) + 2000
assert set(client.many([("SET", f"other:{n}", 1, "PXAT", deadline) for n in range(UNREAD)])) == {"OK"}
assert set(client.many([it for n in range(UNREAD) for it in hash_until(f"unread:{n}", deadline)])) == {1}, "the machine is too slow"
time.sleep(2.5)
for n in range(READ):
    deadline = int(time.time() * 1000) + 300
    assert client.many(hash_until(f"read:{n}", deadline)) == [1, 1, 1], "the machine is too slow"
    while time.time() < deadline / 1000 + 0.03:
        assert not isinstance(client("HGET", f"read:{n}", "from"), Err)
until(lambda: closed or len(heard) >= 2 * UNREAD + READ, 5)
counts = heard.count(b"unread"), heard.count(b"read")
forbid((counts[0] > UNREAD or counts[1] > READ) and not closed, f"events came twice: {counts}")
finish_timed(
    counts != (UNREAD, READ) and not closed,
    f"the subscriber heard of {counts[0]} of {UNREAD} hashes that nobody read, and "
    f"{counts[1]} of {READ} that were read, and " + ("was disconnected" if closed else "is still connected"),
)
