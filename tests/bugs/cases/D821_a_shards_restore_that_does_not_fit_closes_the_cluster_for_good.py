"""`restore --shards` closes the whole cluster for keys that cannot fit, and no command opens it again or makes room.

Promise: on a full disk, reads, deletions and backups work (P57, P165); the other shards keep serving what they have (P178, P179).

Trigger: a shard is lost, and the others have since grown into its room on the disk. The operator restores it, as `status` says.
In the control the others have grown less.
"""

import os

from rig.case import CONTROL, TMP, finish, need, say
from rig.client import call, durable, is_refused, settled
from rig.cluster import settle
from rig.disks import fleet_on_disks
from rig.slots import tags

SHARDS, VALUE = 8, os.urandom(100_000)
TAGS = tags(SHARDS)


def fill(shard: int, count: int) -> None:
    client = durable(0)
    need(all(client("SET", f"{TAGS[shard]}{number}", VALUE) == "OK" for number in range(count)), f"shard {shard} could not be filled")


fleet, (disk,) = fleet_on_disks(1, 100, shards=SHARDS)
fill(0, 250)
need(call(0, "SET", TAGS[1] + "gold", 100) == "OK" and fleet.run("backup", f"{TMP}/backup")[0] == 0, "no backup was taken")
fleet.lose_shard(0)
for shard in range(1, SHARDS):
    fill(shard, 5 if CONTROL else 80)
need(settled(0, "GET", TAGS[1] + "gold") == b"100", "the sound shards do not serve")
say(f"shard 0 is lost, the others serve, and the disk has {disk.used_mib()} MiB")

code, output = fleet.run("restore", f"{TMP}/backup", "--shards", 0, "--yes", timeout=150)
say("restore:", code, output.splitlines()[-1])
if code == 0:
    settle(fleet)
else:
    say("status:", fleet.complaints()[:2])
    say("backup:", fleet.run("backup", f"{TMP}/rest", "--without", 0))
    say("accept lost-shards:", fleet.run("accept", "lost-shards", "--yes"))
    say("DEL:", call(0, "DEL", TAGS[2] + "0"))
read = settled(0, "GET", TAGS[1] + "gold", seconds=5)
finish(is_refused(read), f"restore exited with {code}, and a read on a sound shard gives {read!r}")
