"""Promise: "No command or repair deletes or overwrites the only copy of anything unless it was asked to". "If all disks go back to one
snapshot, the cluster serves that snapshot, unless etcd has a later record" (contract, Limits).

Trigger: three nodes, two copies. All start from a snapshot by mistake, while etcd is down. The operator believes that the disks are the
newest, and runs `accept no-etcd`. No client writes. etcd comes back, with the proof that the disks are old. The cluster should say so.
And once the newest disks are put back, they should serve. The command's warning does say to empty etcd first, if the disks are
snapshots.
In the control the operator starts etcd and accepts nothing.
"""

import os
import signal
import time

from rig.case import CONTROL, TMP, finish_timed, forbid, need, say, sys, until
from rig.client import call, is_other, is_refused, settled
from rig.cluster import Fleet
from rig.disks import copy, put_back
from rig.disputes import keep_the_stores_history
from rig.servers import Etcd
from rig.slots import key_on

SHARDS, etcd = 3, Etcd().start()
keys = [key_on(shard, SHARDS) for shard in range(SHARDS)]
fleet = Fleet("f", 3, {"lease_ms": 2000}, shards=SHARDS, etcd=[etcd.url]).start()
need(fleet.healthy(60), "the cluster did not start")
disks = [f"{fleet.dir}/{node}/node-{node}" for node in range(3)]


def write(value):
    need(all(settled(0, "SET", key, value) == "OK" for key in keys), "a write failed")


write("old")
time.sleep(1)
if "--stopped" in sys.argv:
    fleet.stop()
pids = fleet.processes(*fleet.running)
for pid in pids:
    os.kill(pid, signal.SIGSTOP)  # so that the snapshot is of one instant
for node, disk in enumerate(disks):
    copy(disk, f"{TMP}/snapshot-{node}")
for pid in pids:
    os.kill(pid, signal.SIGCONT)
if not pids:
    need(fleet.start().healthy(60), "the cluster did not start again")
write("new")
fleet.stop()
etcd.kill()
for node, disk in enumerate(disks):
    copy(disk, f"{TMP}/newest-{node}")
    put_back(f"{TMP}/snapshot-{node}", disk)
fleet.start()
need(until(lambda: "no-etcd" in str(fleet.complaints()), 40), "status did not offer `accept no-etcd`")
if not CONTROL:
    say(fleet.run("accept", "no-etcd", "--yes"))
    say("a read gives", settled(0, "GET", keys[0]))
known = len(fleet.log("WARN", "ERROR"))
etcd.start()
is_silent = fleet.healthy(20)
say(f"with etcd back, healthy is {is_silent}:", fleet.complaints())
for line in fleet.log("WARN", "ERROR")[known:][-4:]:
    say(line)
fleet.stop()
for node, disk in enumerate(disks):
    put_back(f"{TMP}/newest-{node}", disk)
fleet.start()
if not CONTROL and not is_silent:
    keep_the_stores_history(fleet)
fleet.healthy(20)
value = call(0, "GET", keys[0])
say("on the newest disks:", fleet.complaints())
forbid(is_silent or is_other(value, b"new"), f"beside etcd's later record, healthy was {is_silent}, and a read then gave {value}")
finish_timed(
    is_refused(value),
    f"beside etcd's later record, healthy was {is_silent}. With the newest disks back, a read gives {str(value)[:40]}",
)
