"""With one copy, the machine that has etcd comes back from a snapshot, and confirmed writes are silently cut from the other machines' sound
disks.

Promises: P54 ("repairs it, or refuses to serve"), P55 ("nothing is served from an old or empty disk"), P1. One of three witnesses goes
back, not most, and that machine was never the whole cluster. No other disk ever fails.

Trigger: four machines in three zones, one copy, and a one-member etcd on machine 0. They are stopped in turn, machine 0 is snapshotted,
and they are started, machine 1 last, so that it is no witness. After a blackout, machine 0 comes back from its snapshot. Its zone starts
some seconds before the others. With --three there are three machines and no zones, and machine 0 is read before the others start.
With --control machine 0 has its own disk.
"""

import time

from rig.case import CONTROL, finish, sys
from rig.client import call
from rig.machines import Blackout

ARE_THREE = "--three" in sys.argv
scene = Blackout(3 if ARE_THREE else 4, members=(0,), zones=None if ARE_THREE else "aabc", copies=1)
scene.switch_on()
scene.be_healthy("at first")
scene.write("old")
scene.stop_in_turn()
scene.snapshot(0)
scene.switch_on(*set(scene.nodes) - {1})
time.sleep(6)
scene.start(1)
scene.be_healthy("after the stop")
own = [scene.keys[shard["id"]] for shard in scene.status()["shards"] if shard["node"] == 0]

scene.confirm_and_black_out()
if not CONTROL:
    scene.put_back(0)
if ARE_THREE:
    scene.switch_on(0)
    time.sleep(6)
    values = scene.read(own)
    if b"old" in values:
        reply = call(0, "SET", own[0], "later")
        scene.start(1, 2)
        is_healthy = scene.healthy(10)
        finish(
            True,
            f"the durable port gave the snapshot's value for {values.count(b'old')} of machine 0's {len(own)} shards, "
            f"and answered a write with {reply}. "
            f"With the others started, status says {'healthy' if is_healthy else scene.run('status')[1][:300]!r}",
        )
    scene.start(1, 2)
else:
    scene.switch_on(0, 1)
    time.sleep(5)
    # The two histories now have terms of one number, and chance orders those. One more start makes the outcome certain.
    scene.kill(0)
    scene.start(0)
    time.sleep(4)
    scene.start(2, 3)
finish(*scene.lost_writes())
