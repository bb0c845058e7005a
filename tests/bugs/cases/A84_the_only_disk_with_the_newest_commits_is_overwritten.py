"""Promise: "No command or repair deletes or overwrites the only copy of anything unless it was asked to", and an old store is repaired or
the cluster refuses to serve and says why (P54).

Trigger: three nodes, two copies, no etcd. Snapshots are taken while node 2 is down. All three then run, and confirm writes. By mistake
machines 0 and 1 go back to the snapshots, and serve. Node 2 then starts, on the only disk that has the later writes. The cluster sees
its later epochs, and refills it from the old history. It says `healthy`, no operator is asked, and after the next compaction the writes
are on no disk.
In the control nothing goes back. With `--quiet`, no client writes to the old history, so that nothing at all would be lost by keeping
the new one.
"""

import os
import time

from rig.case import CONTROL, TMP, finish, need, say, sys
from rig.client import FAST, Client, address, call, settled
from rig.cluster import Fleet
from rig.disks import copy, holds, put_back
from rig.slots import key_on

SHARDS, PRECIOUS = 6, b"confirmed-after-the-snapshot"
keys = [key_on(shard, SHARDS) for shard in range(SHARDS)]
fleet = Fleet("f", 3, {"lease_ms": 2000}, shards=SHARDS).start()
need(fleet.healthy(60), "the cluster did not start")


def write(value, suffix=""):
    need(all(settled(0, "SET", f"{{{key}}}" + suffix, value) == "OK" for key in keys), "a write failed")


write("old")
fleet.stop(2)
time.sleep(3)
write("old")
fleet.stop()
PARTS = ["0/coordinator", "0/node-0", "1/node-1"]
for n, part in enumerate(PARTS):
    copy(f"{fleet.dir}/{part}", f"{TMP}/snapshot-{n}")
need(fleet.start().healthy(60), "the cluster did not start again")
write(PRECIOUS)
time.sleep(1)
fleet.stop()
need(holds(fleet.dir + "/2", PRECIOUS), "node 2 lacks the writes")
if not CONTROL:
    for n, part in enumerate(PARTS):
        put_back(f"{TMP}/snapshot-{n}", f"{fleet.dir}/{part}")
    fleet.start(0, 1)
    say("without node 2, a read gives", settled(0, "GET", f"{{{keys[0]}}}"))
    if "--quiet" not in sys.argv:
        say("and writes give", {settled(0, "SET", f"{{{key}}}other", 1, seconds=3) for key in keys})
earlier = fleet.log("WARN", "ERROR")
fleet.start(*(() if CONTROL else (2,)))
is_healthy = fleet.healthy(40)
time.sleep(3)
values = [call(0, "GET", f"{{{key}}}") for key in keys]
say(f"with node 2: healthy is {is_healthy}, reads give {set(values)}, problems: {fleet.complaints()}")
warnings = [line for line in fleet.log("WARN", "ERROR") if line not in earlier]
say(f"warnings since node 2 started: {warnings}")
if is_healthy:  # ordinary writes, until the logs are compacted
    client = Client(FAST, address(0))
    for n in range(300):
        client.many([("SET", f"{{{key}}}scratch", os.urandom(100_000)) for key in keys])
        if n % 50 == 49 and not holds(fleet.dir, PRECIOUS):
            break
    say(f"{(n + 1) * SHARDS // 10} MB more was written")
fleet.kill()
is_kept = holds(fleet.dir, PRECIOUS)
finish(
    not is_kept or (is_healthy and b"old" in values),
    f"{values.count(b'old')} of {SHARDS} confirmed writes read as old; some disk still has one: {is_kept}; healthy: {is_healthy}",
)
