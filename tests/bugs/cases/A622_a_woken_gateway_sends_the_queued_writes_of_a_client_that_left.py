# Expected to fail: open bug A622.
"""A gateway wakes from a pause, and sends the queued writes of a client that has left, over later writes that were confirmed.

Promise: P262, P36. After a gap a gateway "reads each connection to its end before it starts or resends a write with no token, and drops
that write if the client has hung up".
Trigger: a client pipelines 200 writes on the durable port. The gateway pauses while the first few are at their worker, and the rest wait
in its queue. The client sends 400 kB more, and hangs up. The keys are written again through another gateway. The first one wakes.
The worker is held for a tenth of a second, only so that the pause comes in the middle of the pipeline.

--control leaves out the 400 kB, so that the hang-up is not behind any input. A number as option is the pause in seconds.
"""

import signal
import sys
import time

from rig.case import CONTROL, finish, need
from rig.client import durable, settled
from rig.cluster import start_fleet
from rig.processes import signal_all
from rig.slots import tag_for

PAUSE = next((float(word) for word in sys.argv[1:] if word[0].isdigit()), 1.5)
fleet = start_fleet(3, 12)
gateway, worker = fleet.pids(1, "gateway"), fleet.pids(2, "worker")
tag = tag_for(fleet.shards_on(2)[0], 12)
keys = [f"{tag}equipped:{number}" for number in range(200)]
client = durable(1)
need(client("SET", keys[0], "fists") == "OK", "the first write failed")

signal_all(worker, signal.SIGSTOP)
client.send(*(("SET", key, "dagger") for key in keys))
time.sleep(0.1)
signal_all(gateway, signal.SIGSTOP)
signal_all(worker, signal.SIGCONT)
time.sleep(0.2)
client.send(*(("SET", f"{tag}picture:{number}", "x" * 10_000) for number in range(0 if CONTROL else 40)))
client.file.close()
client.socket.close()
need(set(durable(0).many([("SET", key, "sword") for key in keys])) == {"OK"}, "the later writes failed")
time.sleep(PAUSE - 0.2)
signal_all(gateway, signal.SIGCONT)
time.sleep(3)
values = settled(0, "MGET", *keys)
need(isinstance(values, list), f"the keys cannot be read: {values}")
finish(set(values) != {b"sword"}, f"SET sword was confirmed for 200 keys, and then {values.count(b'dagger')} held the abandoned dagger")
