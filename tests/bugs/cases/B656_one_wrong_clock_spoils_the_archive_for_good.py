# Expected to fail: open bug B656.
"""A leader whose clock is a year ahead for a few seconds leaves the archive without times for a year, though the clock is put right.

Every later cut bears that one time. So `restore --at` gives a state from before the slip, nothing is pruned again, and the lag reads 0.

Promise: "A cluster with an archive can be restored to any time within `archive_keep`, outside gaps", and a cut's time is "the leader's clock after its commit".

Trigger: the node starts once with a wrong clock, and is then restarted with the right one. It needs faketime.

With --control the clock is right throughout.
"""

import shutil
import time

from rig.archives import ARCHIVE, archive_of, archiving, beside, catches_up, now
from rig.case import CONTROL, finish, need, say
from rig.cluster import Fleet

need(shutil.which("faketime"), "faketime is not installed")
fleet = archiving(Fleet("cluster", 1, shards=4, archive=ARCHIVE).start())
fleet.client()("SET", "gold", "before the slip")
need(catches_up(fleet), "the write was not archived")
fleet.kill()
archiving(fleet.start(wrapper=["faketime", "-m", "--exclude-monotonic", "-f", "+0d" if CONTROL else "+365d"]))
fleet.kill()
archiving(fleet.start())

need(fleet.client()("SET", "gold", "wanted") == "OK" and catches_up(fleet), "the write was not archived")
time.sleep(2)
moment = now()
need(catches_up(fleet) and fleet.client()("SET", "gold", "spoilt") == "OK" and catches_up(fleet), "the archive stopped")
say(f"at {now()} the status says {archive_of(fleet)}")
new = beside("new")
say(new.run("restore", ARCHIVE, "--at", moment))
value = new.client()("GET", "gold")
finish(value != b"wanted", f"a restore to a moment 10 s after the clock was put right gives {value!r}")
