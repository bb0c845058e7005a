# Expected to fail: open bug E824.
# Expected to fail: open bug E824.
"""`restore --shards` of one shard with no keys closes a live cluster for a time that grows with the square of its shards.

Promise: a cluster may have 16,384 shards (configuration.md), and is closed only until the restored keys are committed (P179, P20).

Trigger: 4,096 shards. In the control there are 128.
"""

import time

from rig.case import CONTROL, TMP, finish_timed, need
from rig.cluster import start_fleet

SHARDS = 128 if CONTROL else 4096

fleet = start_fleet(3, SHARDS)
need(fleet.run("backup", f"{TMP}/backup")[0] == 0, "no backup was taken")
began = time.time()
code, _ = fleet.run("restore", f"{TMP}/backup", "--shards", 5, "--yes", timeout=20)
took = time.time() - began
finish_timed(code != 0 or took > 5, f"the restore of one empty shard of {SHARDS} exited with {code} after {took:.1f} s")
