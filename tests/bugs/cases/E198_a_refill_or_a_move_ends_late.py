# Expected to fail: open bug E198.
"""Promise: soon after the last fault, with no operator, the cluster is `healthy` (P20).

Trigger: two seeds of the simulator, with every feature in use. The control is the seed after each.
"""

from rig.case import CONTROL, finish
from rig.simulator import seed_fails

SEEDS = ("recover", 8002280), ("rollback", 8012450)
late = [seed for mode, seed in SEEDS if seed_fails(mode, seed + CONTROL, "that the cluster is healthy")]
finish(late, f"these seeds heal late: {late}")
