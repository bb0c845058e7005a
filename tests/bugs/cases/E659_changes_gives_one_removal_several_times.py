"""Guards against this: `changes` gives one removal several times: an expired field once for each time that a command names it, and a key that a rename replaces twice.

Promise: a reader of `changes` "gets every change exactly once".

Trigger: a small hash is renamed over another. And HMGET names a field three times, just as it has expired.

With --control the renamed key is a string, and the field is named once.
"""

import json
import random
import time

from rig.archives import ARCHIVE, archiving, catches_up
from rig.case import CONTROL, finish, need
from rig.client import fast
from rig.cluster import Fleet
from rig.processes import tool

FIELDS = 50_000
fleet = archiving(Fleet("cluster", 1, shards=1, archive=ARCHIVE).start())
client = fleet.client()
client.many([("HSET", "{a}old", "f", 1), ("SET", "{a}new", 2) if CONTROL else ("HSET", "{a}new", "f", 2), ("RENAME", "{a}new", "{a}old")])
client("HSET", "buffs", "other", 1, *(word for n in range(FIELDS) for word in (n, 1)))
client("HPEXPIRE", "buffs", 500, "FIELDS", FIELDS, *range(FIELDS))
reader, end = fast(), time.time() + 1
while time.time() < end:
    reader("HMGET", "buffs", *[random.randrange(FIELDS)] * (1 if CONTROL else 3))
need(catches_up(fleet), "the writes were not archived")
lines = [json.loads(line) for line in tool("changes", ARCHIVE)[1].splitlines()]
dels, hdels = sum(it["op"] == "del" and it["key"] == "{a}old" for it in lines), sum(it["op"] == "hdel" for it in lines)
finish(dels > 1 or hdels > FIELDS, f"one key was replaced, with {dels} lines of del; {FIELDS} fields expired, with {hdels} lines of hdel")
