# Expected to fail: open bug E657.
"""If the coordinator restarts while the archive's store is away, no moment of that outage can be restored, and the archive has no gap.

Promise: a cluster "can be restored to any time within `archive_keep`, outside gaps", and "Restarts, moves and failovers leave no gap".
A time in a gap is refused. Here `restore --at` gives the state from before the outage, with a warning and status 0, and
`changes --to` ends with no error and none of the writes.

Trigger: the store is away for 15 s, while a counter rises once a second. Near the end the coordinator is killed.

--control does not kill it.
"""

import os
import signal
import time

from rig.archives import ARCHIVE, archiving, beside, catches_up, now
from rig.case import CONTROL, finish, need
from rig.client import answered, settled
from rig.cluster import Fleet
from rig.processes import signal_all

fleet = archiving(Fleet("fleet", 1, shards=3, archive=ARCHIVE).start())
need(settled(0, "SET", "counter", 0) == "OK" and catches_up(fleet), "the archive is behind")
os.rename(ARCHIVE, ARCHIVE + "-away")
open(ARCHIVE, "w").close()
for number in range(1, 11):
    need(settled(0, "SET", "counter", number) == "OK", "a write failed")
    time.sleep(1)
time.sleep(2)
moment = now()
time.sleep(1)
need(settled(0, "FLUSHALL") == "OK", "a write failed")
if not CONTROL:
    signal_all(fleet.pids(0, "coordinator"), signal.SIGKILL)
time.sleep(2)
os.remove(ARCHIVE)
os.rename(ARCHIVE + "-away", ARCHIVE)
need(fleet.healthy() and catches_up(fleet), "the archive did not go on")
time.sleep(3)
new = beside("new")
status, words = new.run("restore", ARCHIVE, "--at", moment)
value = status == 0 and answered(new.client()("GET", "counter"))
finish(value != b"10", f"the counter had been 10 for three seconds at {moment}, and a restore gives {value}: {words!r}")
