# Expected to fail: open bug E658.
"""While the archive's store is away, `drain` says that a node may be stopped, though it has the only copy of blocks that are not archived.

Promise: "Restarts, moves and failovers leave no gap", and `changes` gives every change.

Trigger: with one copy, a node is drained and then removed during a short outage of the store. The case holds if the drain waits, fails or warns.

With --control the store is there.
"""

import os

from rig.archives import ARCHIVE, archive_of, archiving, catches_up
from rig.case import CONTROL, finish, need, say
from rig.cluster import Fleet
from rig.processes import tool
from rig.slots import keys_by_shard

fleet = archiving(Fleet("cluster", 4, shards=8, copies=1, archive=ARCHIVE).start())
if not CONTROL:
    os.rename(ARCHIVE, ARCHIVE + ".away")
client = fleet.client(0)
for _ in range(100):
    client.many([("SET", key, os.urandom(100_000)) for key in keys_by_shard(8)])
status, output = fleet.run("drain", 3, timeout=45)
say(output)
if status != 0 or "archive" in output:
    finish(False, "the drain did not let the node go unawares")
fleet.stop(3)
del fleet.nodes[3]
fleet.write_config()
if not CONTROL:
    os.rename(ARCHIVE + ".away", ARCHIVE)
need(catches_up(fleet, 90), f"the archive did not go on: {archive_of(fleet)}")
status, output = tool("changes", ARCHIVE, "--match", "none")
finish(status != 0, f"changes ends with: {output.splitlines()[-1]}")
