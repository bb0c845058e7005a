"""With no fault, a token's command is answered at any port.

Trigger: `lease_ms` is a minute, and a token is the first to come to each worker's cluster port.

--control has the default lease.
"""

from rig.case import CONTROL, finish_timed
from rig.client import FAST, Client, Err
from rig.cluster import start_up
from rig.slots import at, slots, workers

start_up(*([] if CONTROL else ["--lease-ms", 60000]))
gateway = Client(FAST)
replies = [at(worker)("SESSION", "DO", gateway("SESSION", "NEW"), "INCR", "n") for worker in workers(slots())]
errors = [reply for reply in replies if isinstance(reply, Err)]
finish_timed(errors, f"{len(errors)} of {len(replies)} workers failed their first token's command: {errors}")
