"""In a Python batch, one call's blocking wait uses up another's patience. That one gives up after one attempt, on a sound cluster.

Promise: a blocking command's "wait counts toward no timeout", and each deferred call "returns or raises as the plain call would"
(clients/README.md; P236).
Trigger: a batch has a GET whose shard is away for 5 s, and an XREAD that blocks for longer than the patience. That is 15 s here,
and 30 s by default. With --control it blocks for 3 s.
"""

import threading

import tidemark
from rig.case import CONTROL, finish_timed
from rig.client import PORT, address
from rig.cluster import start_fleet
from rig.slots import key_on

fleet = start_fleet(3, 6, etcd=True, copies=1)
client = tidemark.Client(f"redis://{address(0)}:{PORT}", patience_s=15, direct=False)
ann, bob = client.session(), client.session()
gold, mail = (key_on(fleet.shards_on(node)[0], 6) for node in (2, 0))
fleet.stop(2)
threading.Timer(5, fleet.start, [2]).start()
calls = [ann.defer().get(gold), bob.defer().xread({mail: "$"}, block=3000 if CONTROL else 16000)]
client.run(calls)
try:
    finish_timed(False, f"the GET gave {calls[0].result()}")
except tidemark.UnavailableError as error:
    finish_timed(True, f"the GET gave {error!r}")
