"""`drain` exits with 0 while the archive still needs the node's files, if the leader has changed since the store went away.

Promise: issue 88, "Exit 0 means all of it", and the changelog's "`drain` fails while the archive gains no cut". The contract: "Restarts,
moves and failovers leave no gap".

Trigger: the archive's directory is away, and the coordinator restarts. Node 1, which has the only copy of its shards, is drained, and
goes for good if the command says that it may. The directory then comes back.

With --control the coordinator does not restart.
"""

import os
import signal
import time

from rig.archives import ARCHIVE, archiving, catches_up
from rig.case import CONTROL, finish, need, say, until
from rig.client import call
from rig.cluster import Fleet
from rig.processes import signal_all, tool

fleet = archiving(Fleet("fleet", 4, shards=8, copies=1, archive=ARCHIVE).start())
os.rename(ARCHIVE, ARCHIVE + "-away")
for _ in range(10):
    need(set(fleet.client().many([("SET", f"k{n}", os.urandom(100_000)) for n in range(80)])) == {"OK"}, "the writes were not confirmed")
if not CONTROL:
    signal_all(fleet.pids(0, "coordinator"), signal.SIGKILL)
    time.sleep(2)
    need(until(lambda: call(0, "SET", "k0", 2) == "OK", 20) and fleet.healthy(), "no new leader serves")
code, said = fleet.run("drain", 1)
say("drain exits with", code, "and says", said)
if code == 0:
    fleet.stop(1)
os.rename(ARCHIVE + "-away", ARCHIVE)
time.sleep(1)
catches_up(fleet, 90)
status, changes = tool("changes", ARCHIVE)
finish(code == 0, f"drain exited with {code}; afterwards `changes` exits with {status}: {changes[-300:] if status else ''}; {fleet.complaints()}")
