"""The contract: "Damage that is found while the shard is in memory is repaired from there." P58, and P52: a clean stop loses nothing.

Trigger: with one copy, four sectors of a shard's files go bad. Uneven reads then have the shard migrate to a quieter worker. That worker
reads the files, logs `cannot read ...; check the disk`, and gives up. Nobody tells the owner, which has the data in memory.
`status` stays healthy, and a clean restart 20 s after the first error loses the shard.

`--control` sends no reads, and waits a minute or two until the scrub meets the same damage.
"""

import os
import time
from pathlib import Path

from rig.bad_sectors import spoil, wrapper
from rig.case import CONTROL, finish, in_background, need, say, until
from rig.client import fast, is_refused, settled
from rig.cluster import Fleet, settle
from rig.slots import tags

SHARDS = 4
fleet = Fleet("cluster", 1, {"balance_above": 100}, shards=SHARDS, workers=2)
need(fleet.start(wrapper=wrapper()).healthy(60), "the cluster did not start")
hot, cool = [it["id"] for it in fleet.status()["shards"] if it["worker"] == 0]
by_shard, value, client = tags(SHARDS), os.urandom(100_000), fast()
for first in range(0, 1200, 10):  # So much that the scrub is not there soon.
    need(set(client.many([("SET", f"{by_shard[cool]}{n}", value) for n in range(first, first + 10)])) == {"OK"}, "a write failed")
time.sleep(12)  # until compaction has ended
settle(fleet)
need(settled(0, "SET", by_shard[cool] + "last", "confirmed") == "OK", "the write was not confirmed")
damaged = max(it for it in Path(fleet.data_dir(0), f"shard-{cool}").iterdir() if it.stat().st_size > 1 << 20)
spoil(damaged, damaged.stat().st_size - (500 << 10))


def read_unevenly() -> None:
    reader = fast()
    while True:
        reader.many([("EXISTS", by_shard[shard] + "0") for shard in (hot, hot, cool) * 20])
        time.sleep(0.02)


if not CONTROL:
    in_background(read_unevenly)
found = need(until(lambda: fleet.log(damaged.name), 400 if CONTROL else 30), "nothing met the damage")
say(found[0])
until(lambda: not damaged.exists(), 20)
say(f"healthy: {fleet.healthy(5)}; rewritten: {not damaged.exists()}")
fleet.stop()
fleet.start(wrapper=wrapper())
reply = settled(0, "GET", by_shard[cool] + "last", seconds=15)
need(not is_refused(reply) or fleet.has_lost_a_shard(), f"the key cannot be read: {reply}")
finish(reply != b"confirmed", f"after a clean restart the confirmed key gives {reply!r}; a shard is lost: {fleet.has_lost_a_shard()}")
