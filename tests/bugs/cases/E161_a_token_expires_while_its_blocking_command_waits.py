"""A token expires while its own blocking command waits.

Promise: no timeout of the gateway's ends a blocking command's wait (P137), and only an idle token expires (P102).

Trigger: `SESSION DO token BLPOP jobs 0` waits for four times `session_ttl`. There is no fault. The control has no token.
"""

import select

from rig.case import CONTROL, finish_timed
from rig.client import DURABLE, FAST, Client, Err, address
from rig.cluster import start_fleet

start_fleet(3, 3, {"session_ttl": "5s"})
consumer = Client(FAST, address(0))
prefix = [] if CONTROL else ["SESSION", "DO", consumer("SESSION", "NEW")]
consumer.send([*prefix, "BLPOP", "jobs", 0])
if not select.select([consumer.socket], [], [], 20)[0]:
    Client(DURABLE, address(1))("RPUSH", "jobs", "job")
reply = consumer.read()
finish_timed(isinstance(reply, Err), f"BLPOP jobs 0 gave {reply if isinstance(reply, Err) else 'the job'}")
