"""The only disk with the newest commits is overwritten, if 0.2.0 wrote it last. Sibling of A84 and A133.

Promise: recovery.md, Two histories: a cluster that was started from snapshots "stops as soon as a node or the store shows a commit that it
lacks. Nothing is then served or overwritten" (P18, P90).

Trigger: in an upgrade with a full stop, machines 0 and 1 come back from earlier copies of their files, made while node 2 was off.
One pair of copies is of a stopped cluster, and one of a running one. Node 2 has its own disk, with every confirmed write.
It starts with the others, or after them. In the control every node has its own disk, and the cluster must serve with no operator.

The disks are in `disks/0.2.0-snapshots.tar.gz`. `--variant record` first writes that again, with the 0.2.0 that OLD_TIDEMARK names.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import call, settled
from rig.cluster import Fleet
from rig.disks import copy, holds, put_back
from rig.processes import signal_all
from rig.slots import tags

ARCHIVE, DISKS = Path(__file__).parent.parent / "disks/0.2.0-snapshots.tar.gz", f"{TMP}/disks"
PRECIOUS = b"confirmed-after-the-snapshot"
keys, fleet = tags(6), Fleet("fleet", 3, {"lease_ms": 2000}, shards=6)


def write(value: bytes) -> None:
    need(all(settled(0, "SET", key, value, seconds=60) == "OK" for key in keys), "a write failed")
    need(until(lambda: holds(f"{fleet.dir}/2", value), 30), "node 2 lacks the writes")
    time.sleep(2)


def save(name: str, *nodes: int) -> None:
    signal_all(fleet.processes(*nodes), signal.SIGSTOP)
    for node in nodes:
        copy(f"{fleet.dir}/{node}", f"{DISKS}/{name}-{node}")
    signal_all(fleet.processes(*nodes), signal.SIGCONT)


def record() -> None:
    old = ["sh", "-c", 'shift; exec "$0" "$@"', os.environ["OLD_TIDEMARK"]]
    for name in "stopped", "running":
        fleet.start(wrapper=old)
        write(b"earlier")
        fleet.stop(2)
        time.sleep(3)
        if name == "stopped":
            fleet.stop()
        save(name, 0, 1)
    fleet.start(2, wrapper=old)
    time.sleep(5)
    write(PRECIOUS)
    fleet.stop()
    save("newest", 0, 1, 2)
    subprocess.run(["tar", "--owner=0", "--group=0", "--exclude=logs", "--exclude=run", "-czf", ARCHIVE, "-C", DISKS, "."], check=True)


def upgrade(name: str, is_late: bool) -> None:
    for node, source in enumerate([name, name, "newest"]):
        os.makedirs(f"{fleet.dir}/{node}", exist_ok=True)
        put_back(f"{DISKS}/{source}-{node}", f"{fleet.dir}/{node}")
    fleet.start(0, 1)
    if is_late:
        need(settled(0, "GET", keys[0], seconds=60) == b"earlier", "the copies did not start")
    fleet.start(2)


def refuses() -> bool:
    complaints = str(fleet.complaints())
    return any(it in complaints for it in ("another history", "a later record", "old disk"))


os.makedirs(DISKS)
if "--record" in sys.argv:
    record()
subprocess.run(["tar", "-xzf", ARCHIVE, "-C", DISKS], check=True)
if CONTROL:
    upgrade("newest", is_late=False)
    values = {settled(2, "GET", key, seconds=60) for key in keys}
    finish(values != {PRECIOUS}, f"the confirmed writes read as {values}")
for snapshots in "stopped", "running":
    for late in False, True:
        upgrade(snapshots, late)
        need(
            until(lambda: refuses() or fleet.healthy(0), 60),
            f"it neither serves nor refuses ({snapshots}, late: {late}): {fleet.complaints()}",
        )
        read = call(2, "GET", keys[0]) if fleet.healthy(5) else None
        fleet.kill()
        if read == b"earlier" or not holds(f"{fleet.dir}/2", PRECIOUS):
            finish(True, f"beside copies of a {snapshots} cluster, node 2 has lost a confirmed write, which reads as {read}")
finish(False, "node 2 keeps its commits beside either pair of copies")
