"""A store that was rewound under a fast clock gives up commits that were made after the rewind, and asks nobody.

Promise: P1 holds whatever the clocks say (P35), and evidence of later commits is never destroyed.

Trigger: a stopped node's store is rewound while the clock is a day ahead. The operator thinks better of it, and puts back a copy of the
store from just before. The node confirms a write. Later the rewound store comes back, beside the node's own, newest disk.
In the control the clock is right, and the cluster refuses to serve.
"""

import shutil
import subprocess

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.client import settled
from rig.cluster import start_fleet
from rig.disks import copy, holds, put_back

PRECIOUS = b"confirmed-after-the-rewind"
need(shutil.which("faketime"), "faketime is not installed")
fleet = start_fleet(1, 1)
store = f"{fleet.dir}/0/coordinator"
need(settled(0, "SET", "key", "old") == "OK", "the first write failed")
fleet.stop()

copy(store, f"{TMP}/original")
clock = ["faketime", "-m", "--exclude-monotonic", "-f", "+0d" if CONTROL else "+1d"]
subprocess.run(["env", "NO_FAKE_STAT=1", *clock, BIN, "rewind", "--yes", "--config", fleet.config], check=True, timeout=120)
copy(store, f"{TMP}/rewound")
put_back(f"{TMP}/original", store)
need(fleet.start().healthy(60), "the cluster did not start again")
need(settled(0, "SET", "key", PRECIOUS) == "OK", "the second write failed")
fleet.stop()
need(holds(fleet.dir, PRECIOUS), "the disk lacks the write")

put_back(f"{TMP}/rewound", store)
fleet.start()
outcome = until(lambda: "refuses" if fleet.log("of another history") else fleet.healthy(0) and "serves", 60)
need(outcome, f"it neither serves nor refuses: {fleet.complaints()}")
value = settled(0, "GET", "key") if outcome == "serves" else None
fleet.kill()
is_kept = holds(fleet.dir, PRECIOUS)
finish(value == b"old" or not is_kept, f"it {outcome}; the confirmed write reads as {value}; the disk still has it: {is_kept}")
