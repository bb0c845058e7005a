"""P147: with two copies, one slow disk delays nothing. P9: no shard waits for a disk before it answers a small write.

Trigger: three machines with the default settings. Two disks write 32 MB/s, and one shard takes 20 MB/s of overwrites. The third disk
stalls for a few seconds, and then writes 14 MB/s, which is under half the speed of the others. For as long as that lasts, an INCR
on the fast port is held for some tenths of a second, again and again. It counts as held only if later reads of its key are answered.

--control gives the third disk the speed of the others throughout.
"""

import os
import time

from rig.case import CONTROL, finish_timed, in_background, no_scene, until
from rig.client import PromptClient, fast
from rig.disks import fleet_on_disks
from rig.slots import tag_for

fleet, disks = fleet_on_disks(3, 700, shards=3, copies=2)
for disk in disks:
    disk.limit(32e6)
tag, written_bytes = tag_for(fleet.shards_on(0)[0], 3), 0


def overwrite():
    global written_bytes
    client, value, due = fast(0), os.urandom(50_000), time.time()
    while True:
        written_bytes += client.many([("SET", f"{tag}{number}", value) for number in range(8)]).count("OK") * len(value)
        due = max(due + 0.02, time.time() - 0.1)
        time.sleep(max(0, due - time.time()))


in_background(overwrite)
if not CONTROL:
    disks[2].limit(2e6)
if not until(lambda: written_bytes > 100e6, 6.2):
    no_scene("this machine cannot carry the load")
if not CONTROL:
    disks[2].limit(14e6)

writer, reader, held = PromptClient(0), PromptClient(0), []
began, before = time.time(), written_bytes
while time.time() < began + 20:
    sent_at = time.time()
    writer.begin("INCR", tag + "gold")
    is_held = not writer.has_reply(0.15)
    for _ in range(5 * is_held):
        reader("GET", tag + "gold")
    is_held = is_held and not writer.has_reply(0.02)
    writer.read()
    if is_held:
        held.append(time.time() - sent_at)
    time.sleep(0.01)
rate = (written_bytes - before) / (time.time() - began) / 1e6
if fleet.status()["worldline"] != 1:
    no_scene("there was a rollback")
finish_timed(
    len(held) >= 5,
    f"in 20 s, {len(held)} INCRs were held, for {sum(held):.1f} s in all and {max(held, default=0):.2f} s at most; {rate:.0f} of 20 MB/s",
)
