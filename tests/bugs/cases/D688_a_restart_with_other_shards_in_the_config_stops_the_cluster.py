# Expected to fail: open bug D688.
"""`tidemark restart` stops the last coordinator for a config on which it can never start, and nothing is served.

Promise: operations.md, Restart a node: the command gives up "if a node finds a mistake in its new config before it stops" (P302, P300).

Trigger: `shards` is changed in the config, or with `--copies`, `copies` is. Every node knows the cluster's true figures.
In the control `workers` is changed.
"""

import sys

from rig.case import CONTROL, finish, say
from rig.client import is_refused, settled
from rig.cluster import start_fleet

fleet = start_fleet(3, 6)
settled(0, "SET", "gold", 100)
fleet.settings.update({"workers": 2} if CONTROL else {"copies": 1} if "--copies" in sys.argv else {"shards": 12})
fleet.write_config()
code, output = fleet.run("restart", "--timeout", 10)
say("\n".join(line[:160] for line in output.splitlines() if not line.startswith("waiting")))
read = settled(1, "GET", "gold", seconds=15)
finish(is_refused(read), f"restart exited with {code} after it stopped {output.count('restarting node')} nodes, and a read gives {read!r}")
