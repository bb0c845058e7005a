"""A disk of 0.2.0 that is many commits ahead is overwritten, if the snapshots made more changes before the upgrade. Sibling of A151.

Promise: recovery.md, Two histories: the cluster "stops as soon as a node or the store shows a commit that it lacks" (P18, P90).
The changelog adds "even if 0.2.0 wrote it last", and the contract excepts only a disk that is one commit ahead.

Trigger: four of five machines go back to snapshots of the running cluster, and 0.2.0 serves on them for a few seconds. The cluster is
then upgraded with a full stop. Node 4 joins on its own disk, which has thirty confirmed writes that the others lack, each a commit.
In the control the snapshots are first started after the upgrade, and the cluster stops when node 4 joins.

The disks are in `disks/0.2.0-snapshots-that-ran.tar.gz`. `--variant record` first writes that again, with the 0.2.0 that OLD_TIDEMARK names.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import settled
from rig.cluster import Fleet
from rig.disks import copy, holds, put_back
from rig.processes import signal_all
from rig.slots import tags

ARCHIVE, DISKS = Path(__file__).parent.parent / "disks/0.2.0-snapshots-that-ran.tar.gz", f"{TMP}/disks"
PRECIOUS, RESTORED = b"confirmed-after-the-snapshot", range(4)
keys, fleet = tags(6), Fleet("fleet", 5, {"lease_ms": 2000}, shards=6)


def write(names: list[str], value: bytes) -> None:
    need(all(settled(0, "SET", name, value, seconds=60) == "OK" for name in names), "a write failed")


def save(name: str, *nodes: int) -> None:
    for node in nodes:
        copy(f"{fleet.dir}/{node}", f"{DISKS}/{name}-{node}")


def restore(name: str, *nodes: int) -> None:
    for node in nodes:
        os.makedirs(f"{fleet.dir}/{node}", exist_ok=True)
        put_back(f"{DISKS}/{name}-{node}", f"{fleet.dir}/{node}")


def record() -> None:
    old = ["sh", "-c", 'shift; exec "$0" "$@"', os.environ["OLD_TIDEMARK"]]
    fleet.start(wrapper=old)
    write(keys, b"earlier")
    time.sleep(3)
    signal_all(fleet.processes(*fleet.nodes), signal.SIGSTOP)
    save("snapshot", *RESTORED)
    signal_all(fleet.processes(*fleet.nodes), signal.SIGCONT)
    write(keys * 5, PRECIOUS)
    need(until(lambda: holds(f"{fleet.dir}/4", PRECIOUS), 30), "node 4 lacks the writes")
    time.sleep(2)
    fleet.stop()
    save("newest", 4)
    restore("snapshot", *RESTORED)
    fleet.start(*RESTORED, wrapper=old)
    write(["other"] * 200, b"1")
    fleet.stop()
    save("ran", *RESTORED)
    subprocess.run(["tar", "--owner=0", "--group=0", "--exclude=logs", "--exclude=run", "-czf", ARCHIVE, "-C", DISKS, "."], check=True)


os.makedirs(DISKS)
if "--record" in sys.argv:
    record()
subprocess.run(["tar", "-xzf", ARCHIVE, "-C", DISKS], check=True)
restore("snapshot" if CONTROL else "ran", *RESTORED)
restore("newest", 4)
fleet.start(*RESTORED)
need(settled(0, "GET", keys[0], seconds=60) == b"earlier", "the snapshots did not start")
fleet.start(4)
outcome = until(lambda: "refuses" if "another history" in str(fleet.complaints()) else fleet.healthy(0) and "serves", 60)
need(outcome, f"it neither serves nor refuses: {fleet.complaints()}")
values = {settled(4, "GET", key) for key in keys} if outcome == "serves" else set()
finish(b"earlier" in values, f"it {outcome}; the confirmed writes read as {values}")
