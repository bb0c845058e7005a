# Expected to fail: open bug D662.
"""S3's `409 ConditionalRequestConflict` means "try again", but is taken for "the name is in use". A switchover then stops with both clusters closed.

Promise: `switchover` closes the old cluster and promotes. Its error here calls an entry of the index missing, and does not say that anything is closed.

Trigger: the first conditional write of the command gets that answer, and nothing is stored. S3 may give it when two writes of one name overlap, as the
leader's next cut and the mark can.

With --control that write gets `503 SlowDown`.
"""

from rig.archives import archiving, beside, follow
from rig.case import CONTROL, finish, need, say
from rig.cluster import Fleet
from rig.s3 import URL, Proxy, refusal, request, start_minio

refused = []


def answer(method, target, body, headers):
    if refused or "if-none-match" not in headers:
        return request(method, target, body, headers)
    refused.append(target)
    return refusal(503, "SlowDown") if CONTROL else refusal(409, "ConditionalRequestConflict")


start_minio()
old, standby = archiving(Fleet("source", 1, shards=4, archive=URL).start()), beside("standby")
follow(standby, URL)
Proxy(answer)
code, said = old.run("switchover", "--to", standby.config)
need(refused, f"nothing was refused: {said}")
say(said[-300:])
replies = [str(fleet.client()("SET", "gold", 1))[:20] for fleet in (old, standby)]
finish("OK" not in replies, f"the switchover exited with {code}, and writes to the old cluster and the standby got {replies}")
