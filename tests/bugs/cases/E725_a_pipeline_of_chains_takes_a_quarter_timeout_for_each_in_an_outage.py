# Expected to fail: open bug E725.
"""While a shard is down, each pipelined chain for it waits another 0.75 s, and holds up the commands for sound shards behind it.

Promise: P34. "A gateway answers within about op_timeout_ms (3 s), whatever the cluster's state."
Trigger: one copy, and a machine is lost. One pipeline on the durable port has 20 chains for its shard, and then a read of a sound shard.

--control sends the same debits with no chain.
"""

import time

from rig.case import CONTROL, finish_timed, need
from rig.client import chain_of, durable, is_refused
from rig.cluster import start_fleet
from rig.slots import key_on

fleet = start_fleet(3, 6, copies=1)
down, sound = (key_on(fleet.shards_on(node)[0], 6) for node in (2, 0))
fleet.lose(2)
time.sleep(2)
debit, began = ("DEBIT", down, 1), time.time()
replies = durable(0).many([debit if CONTROL else chain_of(debit, ("INCR", sound))] * 20 + [("GET", sound)])
need(all(map(is_refused, replies[:-1])), f"the shard was not down: {replies}")
finish_timed(time.time() - began > 6, f"the pipeline's last reply came after {time.time() - began:.1f} s")
