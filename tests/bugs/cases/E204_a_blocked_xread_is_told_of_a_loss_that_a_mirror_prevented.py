"""A blocked XREAD is told that a rollback undid its stream's last entry, though a mirror saved that entry.

Promise: P137, and clients.md, Blocking commands: "a stall or an outage only delays the reply". UNBLOCKED is for a rollback that
"undoes the change that an XREAD's $ stood for".

Trigger: an entry is added and mirrored, XREAD BLOCK 0 asks for $, and the stream's machine is lost before that version ends.

In the control the entry is committed first.
"""

import signal
import time

from rig.case import CONTROL, finish_timed, need, until
from rig.client import fast, is_refused, settled
from rig.cluster import settle, start_fleet
from rig.processes import signal_all
from rig.slots import key_on

SHARDS = 6

fleet = start_fleet(3, SHARDS)
settle(fleet)
stream = key_on(fleet.shards_on(2)[0], SHARDS)
writer, reader = fast(0), fast(1)
machine = fleet.processes(2)
need(settled(0, "SET", "other", 1) == "OK", "a write failed")  # A new version has just begun.
first = writer("XADD", stream, "*", "n", 1)
if CONTROL:
    need(writer.commit_shard(stream), "the entry was not committed")
reader.send(("XREAD", "BLOCK", 0, "STREAMS", stream, "$"))
time.sleep(0.005)
signal_all(machine, signal.SIGSTOP)
fleet.lose(2)
need(until(lambda: fleet.status()["worldline"] > 1, 30), "there was no rollback")
need(settled(0, "XRANGE", stream, "-", "+") == [[first, [b"n", b"1"]]], "the entry was lost")
need(not is_refused(settled(0, "XADD", stream, "*", "n", 2)), "the second entry was refused")
reply = reader.read()
finish_timed(is_refused(reply), f"the entry survived, and the blocked read got {reply}")
