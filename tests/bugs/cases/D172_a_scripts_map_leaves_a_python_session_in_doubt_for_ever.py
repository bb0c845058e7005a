"""P235: Python has each command with its reply. P236: each deferred call returns or raises as the plain call would.

Trigger: with no fault, a script returns a map whose key is a table, in RESP3, which is redis-py 8's default. The library's parser raises
TypeError. The session stays in doubt for ever, since each `resolve` gets the same reply. The error also escapes from `client.run`,
which ends the whole batch.

With `--control` the map's key is a string.
"""

from contextlib import suppress

import tidemark
from rig.case import CONTROL, finish_timed
from rig.client import PORT
from rig.cluster import start_up

start_up()
client = tidemark.Client(f"redis://127.0.0.1:{PORT}", protocol=3, patience_s=3)
session, bystander = client.session(), client.session()
script = "redis.call('INCR', KEYS[1]) return {map={[KEY]='sword'}}".replace("[KEY]", "['3,4']" if CONTROL else "[{3,4}]")
calls, escaped = [session.defer().eval(script, 1, "{a}1"), bystander.defer().incr("{a}2")], None
try:
    client.run(calls)
except TypeError as error:
    escaped = error
for call in calls:
    with suppress(TypeError, tidemark.TidemarkError):
        call.result()
for _ in range(3):
    with suppress(TypeError, tidemark.TidemarkError):
        session.resolve()
finish_timed(
    session.in_doubt or bystander.in_doubt,
    f"the batch raised {escaped!r}; in doubt after three resolves: {bool(session.in_doubt)}; the bystander: {bystander.in_doubt}",
)
