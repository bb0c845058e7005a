# Expected to fail: open bug E199.
"""Promise: a gateway answers any but a blocking command within about `op_timeout_ms` (P34).

Trigger: one seed of the simulator, with many faults and every feature in use. The control is the next seed.
"""

from rig.case import CONTROL, finish
from rig.simulator import seed_fails

is_stuck = seed_fails("rollback", 8016784 + CONTROL, "a gateway left a connection stuck")
finish(is_stuck, f"the command was {'not ' * is_stuck}answered in time")
