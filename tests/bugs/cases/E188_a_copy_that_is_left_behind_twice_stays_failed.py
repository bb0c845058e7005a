"""Promise: soon after the last fault, with no operator, the cluster is `healthy` (P20).

Trigger: one seed of the simulator, with a blackout under load and slow disks. The control is the next seed.
"""

from rig.case import CONTROL, finish
from rig.simulator import seed_fails

is_behind = seed_fails("rollback", 1000097 + CONTROL, "slower than the shard's writes")
finish(is_behind, "a copy was left behind" if is_behind else "the cluster healed")
