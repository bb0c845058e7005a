"""With redis-py 6 or 7, hiredis and `decode_responses=True`, `client.run` raises AttributeError after its writes have run.

Promises: each deferred call "returns or raises as the plain call would". The library declares `redis>=6`.
Trigger: plain use, with no fault. Two calls of a batch go to one server.

The control leaves out `decode_responses`.
"""

from rig.case import CONTROL, TOOLS, finish, need, say, sys
from rig.client import PORT, ask
from rig.cluster import Cluster

sys.path.insert(0, f"{TOOLS}/redis-py-7")
import redis
import tidemark

cluster = Cluster("c", "--shards", 4, "--workers", 1)
need(cluster.start(), "the cluster did not start")
say("redis-py", redis.__version__)
client = tidemark.Client(f"redis://127.0.0.1:{PORT}", decode_responses=not CONTROL)
sessions = [client.session() for _ in range(20)]
for turn in range(1, 11):
    calls = [session.defer().incr(f"xp:{player}") for player, session in enumerate(sessions)]
    try:
        client.run(calls)
        replies = [call.result() for call in calls]
    except Exception as error:  # noqa: BLE001 (whatever it raises is the outcome)
        ran = sum(ask("GET", f"xp:{player}") == b"%d" % turn for player in range(20))
        finish(
            True,
            f"client.run raised {error!r}; {ran} of 20 writes had run, "
            f"and {sum(bool(it.in_doubt) for it in sessions)} sessions are left in doubt",
        )
    if replies != [turn] * 20:
        finish(True, f"wrong replies: {replies}")
finish(False, "ten batches gave their replies")
