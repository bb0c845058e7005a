"""Guards against this: an archiver panics with `it was listed` if its node deletes unarchived files while it is still searching them.

Promise: no process of a sound node crashes in a pause (P16), and the archive is made up after an outage of its store.

Trigger: 400 MB are written to one shard while the store is away, and the coordinator and archivers restart, so they fall into one cut. The owner's disk
reads 30 MB a second. Its archiver pauses in the middle of that cut, and another copy uploads it.

--control does not pause it.
"""

import os
import signal
import time

from rig.archives import ARCHIVE, archive_of, archiving
from rig.case import CONTROL, finish, need, until
from rig.client import fast
from rig.cluster import Fleet, settle
from rig.disks import disk_speed
from rig.processes import proc_file, signal_all
from rig.slots import tags

fleet = Fleet("fleet", 3, shards=3, archive=ARCHIVE).start(0, 2)
archiving(fleet.start(1, wrapper=["env", *(f"{name}={value}" for name, value in disk_speed(read=30).items())]))
tag, client = tags(3)[fleet.shards_on(1)[0]], fast(0)
os.rename(ARCHIVE, ARCHIVE + "-away")
open(ARCHIVE, "w").close()
for number in range(2000):
    need(client("SET", f"{tag}{number % 4}", os.urandom(200_000)) == "OK", "a write failed")
signal_all([*fleet.pids(0, "coordinator"), *(pid for node in range(3) for pid in fleet.pids(node, "archiver"))], signal.SIGKILL)
time.sleep(1)
settle(fleet)
signal_all(others := fleet.pids(0, "archiver") + fleet.pids(2, "archiver"), signal.SIGSTOP)
os.remove(ARCHIVE)
os.rename(ARCHIVE + "-away", ARCHIVE)
archiver = fleet.pids(1, "archiver")
need(until(lambda: int(proc_file(f"/proc/{archiver[0]}/io").split()[1]) > 220e6, 30), "the owner's archiver did not read the log")
signal_all([] if CONTROL else archiver, signal.SIGSTOP)
signal_all(others, signal.SIGCONT)
need(until(lambda: archive_of(fleet).get("cut") and archive_of(fleet)["lag_ms"] < 1500, 60), "the archive did not catch up")
signal_all(archiver, signal.SIGCONT)
panics = until(lambda: fleet.log("panicked", "it was listed"), 15)
finish(panics, f"the logs have these panics: {panics}")
