"""Promise: with one copy, "nothing is served from an old or empty disk", and a shard "never starts empty" (P55, P17).

Trigger: a cluster of one `tidemark node`, in a container, with all of `dir` on a volume. The container is made anew, and this time the
volume is not mounted. (A new container has none of the old one's notes.) The node founds a new cluster, says `healthy`, gives nil for
confirmed keys, and confirms writes. Once the volume is mounted, those are gone, again with no error. In the control the new container
has its volume.
"""

import os
import subprocess

from rig.case import CONTROL, TMP, finish, need, say
from rig.client import call, settled
from rig.cluster import Fleet
from rig.disks import small_disk

fleet = Fleet("f", 1, shards=2)
place, volume = fleet.dir + "/0", f"{TMP}/volume"
small_disk(volume, 128)
os.makedirs(place)


def mount():
    subprocess.run(["mount", "--bind", volume, place], check=True)


def unmount():
    subprocess.run(["umount", place], check=True)


def new_container(name):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/var/tmp"], check=True)
    os.makedirs(f"{TMP}/{name}")
    fleet.config = f"{TMP}/{name}/tidemark.toml"
    os.environ["XDG_STATE_HOME"] = f"{TMP}/{name}/state"
    return fleet.start()


mount()
need(new_container("first").healthy(60) and settled(0, "SET", "gold", 100) == "OK", "the cluster did not start")
fleet.stop()
del os.environ["TIDEMARK_INIT"]
if not CONTROL:
    unmount()
is_healthy = new_container("second").healthy(20)
gold, bought = call(0, "GET", "gold"), call(0, "SET", "sword", 1)
fleet.stop()
say(f"second start: healthy is {is_healthy}, GET gold gives {gold}, SET sword gives {bought}")
if not CONTROL:
    mount()
new_container("third").healthy(30)
sword = call(0, "GET", "sword")
say(f"with the volume: gold is {call(0, 'GET', 'gold')}, sword is {sword}")
finish(
    gold is None or (bought == "OK" and sword is None), f"confirmed gold read as {gold}, and a sword that got {bought} then read as {sword}"
)
