"""P4: a session that returns within `session_ttl` is told exactly what it lost, and `SESSION ACK 1 token` renews a token.

A game server keeps an idle player's token alive by renewing it every second (`session_ttl` is 5 s here). The player's last write was
lost with a machine. Every renewal succeeds, but after the retention the newest token gets BADTOKEN "idle for longer than the TTL",
so the session is ended and never learns of its loss.

--control lets the write commit before the machine is lost.
"""

import time

from rig.case import CONTROL, finish_timed, no_scene
from rig.client import FAST, Client, Err, address, durable
from rig.cluster import Fleet, settle
from rig.network import cut, heal
from rig.slots import key_on

fleet = Fleet("fleet", 3, {"session_ttl": "5s"}, shards=3, copies=2).start()
settle(fleet)
keeper, far = Client(FAST, address(0)), Client(FAST, address(2))
token = far("SESSION", "NEW")
far("GET", key_on(2, 3))
if not CONTROL:
    cut([2], [0, 1])  # so that the write reaches no mirror
reply = far("SESSION", "DO", token, "INCR", key_on(2, 3))
token = reply[0] if isinstance(reply, list) else no_scene(f"the write got {reply}")
time.sleep(0.2)
fleet.lose(2)
heal()
time.sleep(2)
fleet.start(2)
for _ in range(25):
    token = keeper("SESSION", "ACK", 1, token)
    time.sleep(1)
    if str(token).startswith("ROLLBACK"):
        finish_timed(False, f"a renewal told it: {token}")
    if isinstance(token, Err):
        no_scene(f"a renewal got {token}")
if (durable(0)("GET", key_on(2, 3)) is None) == CONTROL:
    no_scene("the write's fate is not the one planned")
reply = keeper("SESSION", "DO", token, "GET", "gold")
finish_timed(
    str(reply).startswith("BADTOKEN"), f"a token that was renewed a second ago gets {reply if isinstance(reply, Err) else 'a result'}"
)
