"""A failed chain of over 16 KiB breaks its record in the log: no line of it is JSON, and a client's value starts lines of its own.

Promise: `TIDEMARK_LOG_FORMAT=json` gives an object a line. A failed step is logged with the whole chain, which is the
only record for its repair.

Trigger: a chain stores a value of 40 KB, and a later step fails with WRONGTYPE. In the plain format the record is cut up too, and
spaces at the cuts are dropped from the value.

--control stores 4 KB.
"""

import json
import os

from rig.case import CONTROL, finish, need, until
from rig.client import DURABLE
from rig.users import guarded, login

cluster = guarded()
need(cluster.start(env={**os.environ, "TIDEMARK_LOG_FORMAT": "json"}), "the cluster did not start")
game, value = login(port=DURABLE), "a save file " * (350 if CONTROL else 3500)
game("LPUSH", "bob", 1)
reply = game.chain(("SET", "ann", value), ("INCRBY", "bob", 30))
if not isinstance(reply, list):
    finish(False, f"the chain was refused whole: {reply}")
need(until(lambda: cluster.log("WRONGTYPE"), 10), "the failure was not logged")


def parse(line):
    try:
        return json.loads(line)
    except ValueError:
        return None


records = [parse(line) for line in cluster.log()]
broken, named = records.count(None), any("WRONGTYPE" in str(record) for record in records)
finish(broken > 0 or not named, f"{broken} lines of the log are not JSON; an object names the failed step: {named}")
