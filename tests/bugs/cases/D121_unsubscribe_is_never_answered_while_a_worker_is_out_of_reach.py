"""A connection's last UNSUBSCRIBE, and every command behind it, gets no answer for as long as its gateway cannot reach some worker.

Promise: P34, "a live gateway answers a command within about op_timeout_ms, whatever the cluster's state". Subscribers are
closed after five silent seconds.

Trigger: a machine is cut off from the others, and in the next few seconds one of its clients leaves its last channel. The connection
is then neither answered nor closed. One that stays subscribed is closed, and so can go elsewhere.

--control leaves out the UNSUBSCRIBE's being the last: the connection keeps a second channel.
"""

import time

from rig.case import CONTROL, finish_timed
from rig.client import FAST, Client, address
from rig.cluster import start_fleet
from rig.network import cut

SECONDS = 25
start_fleet(3, 12)
client = Client(FAST, address(1), SECONDS)
client.many([("SUBSCRIBE", channel) for channel in ["match", "lobby"][: 1 + CONTROL]])
cut([1], [0, 2])
began = time.time()
try:
    outcome = client.many([("UNSUBSCRIBE", "match"), ("PING",)])
except TimeoutError:
    finish_timed(
        True,
        f"UNSUBSCRIBE and PING had no answer in {SECONDS} s, and the connection stayed open, "
        f"while a new one got {Client(FAST, address(1))('PING')}",
    )
except ConnectionError:
    outcome = "a closed connection"
finish_timed(False, f"it got {outcome} after {time.time() - began:.1f} s")
