# Expected to fail: open bug D823.
# Expected to fail: open bug D823.
"""In an upgrade, `tidemark restart` stops a node whose new binary cannot run. If that has the only coordinator, nothing is served.

Promise: operations.md, Upgrade: "Replace the binary on every node, and run `tidemark restart`, which costs no rollback" (P187, P300, P302).

Trigger: on one machine the copy of the new binary was cut short, as by a full disk or a broken transfer. In the control it is whole.
"""

import os
import shutil

from rig.case import BIN, CONTROL, TMP, finish, need, say
from rig.client import is_refused, settled
from rig.cluster import Fleet, settle
from rig.processes import spawn

fleet = Fleet("fleet", 3, shards=6)
fleet.write_config()
for node in fleet.nodes:
    shutil.copy(BIN, f"{TMP}/tidemark-{node}")
    fleet.running[node] = spawn([f"{TMP}/tidemark-{node}", "node", "--config", fleet.config, "--id", node], f"{fleet.dir}/{node}.log")
settle(fleet)
need(settled(0, "SET", "gold", 100) == "OK", "the cluster took no write")

for node in fleet.nodes:
    shutil.copy(BIN, f"{TMP}/new")
    if node == 0 and not CONTROL:
        os.truncate(f"{TMP}/new", 1 << 20)
    os.rename(f"{TMP}/new", f"{TMP}/tidemark-{node}")
code, output = fleet.run("restart", "--timeout", 10)
say("\n".join(line[:160] for line in output.splitlines() if not line.startswith("waiting")))
read = settled(1, "GET", "gold", seconds=10)
finish(is_refused(read), f"restart exited with {code}, node 0's process with {fleet.running[0].poll()}, and a read gives {read!r}")
