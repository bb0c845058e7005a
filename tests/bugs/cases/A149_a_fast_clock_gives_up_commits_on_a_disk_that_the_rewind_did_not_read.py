"""A store that was rewound under a fast clock gives up another machine's later commits, and asks nobody.

Promise: P1 holds whatever the clocks say (P35), and evidence of later commits is never destroyed.

Trigger: the store of two machines is rewound on machine 0, whose clock is a day ahead. The operator thinks better of it, and puts back a
copy from just before. The cluster confirms a write. Later all of machine 0 goes back to just after the rewind.
In the control the clock is right, and the cluster refuses to serve.
"""

import os
import shutil
import subprocess

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.client import settled
from rig.cluster import start_fleet
from rig.disks import copy, put_back

need(shutil.which("faketime"), "faketime is not installed")
fleet = start_fleet(2, 1, {"lease_ms": 2000})
own, other = f"{fleet.dir}/0", f"{fleet.dir}/1"
need(settled(0, "SET", "key", "old") == "OK", "the first write failed")
fleet.stop()

copy(own, f"{TMP}/original")
os.rename(other, f"{TMP}/out-of-reach")
clock = ["faketime", "-m", "--exclude-monotonic", "-f", "+0d" if CONTROL else "+1d"]
subprocess.run(["env", "NO_FAKE_STAT=1", *clock, BIN, "rewind", "--yes", "--config", fleet.config], check=True, timeout=120)
os.rename(f"{TMP}/out-of-reach", other)
copy(own, f"{TMP}/rewound")
put_back(f"{TMP}/original", own)
need(fleet.start().healthy(60), "the cluster did not start again")
need(settled(0, "SET", "key", "new") == "OK", "the second write failed")
fleet.stop()

put_back(f"{TMP}/rewound", own)
fleet.start()
outcome = until(lambda: "refuses" if fleet.log("of another history") else fleet.healthy(0) and "serves", 60)
need(outcome, f"it neither serves nor refuses: {fleet.complaints()}")
value = settled(0, "GET", "key") if outcome == "serves" else None
need(value in (None, b"old", b"new"), "the read failed")
finish(value == b"old", f"it {outcome}; the confirmed write reads as {value}")
