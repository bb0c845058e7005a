"""Guards against this: on an S3 server that accepts `If-None-Match` and ignores it, the old cluster writes over a promotion's mark, and both serve for good.

Promise: "Promoting ends the archive, and the old cluster closes for good when it sees that", and "only one standby wins".
The manual asks for conditional writes, but such a server gives no error, and nothing tries them. Refusing the store would keep the promise.

Trigger: a relay in front of MinIO drops that header. A standby is promoted while the old cluster runs, and the same gold is spent on both.

With --control the header is passed on.
"""

import time

from rig.archives import beside, catches_up, follow
from rig.case import CONTROL, finish, need, say, until
from rig.cluster import Fleet
from rig.s3 import Answer, Proxy, request, start_minio


def treat(method: str, target: str, body: bytes, headers: dict[str, str]) -> Answer:
    if not CONTROL and "if-none-match" in headers:
        del headers["if-none-match"]
    return request(method, target, body, headers)


url = start_minio()
Proxy(treat)
old, new = Fleet("old", 1, shards=4, archive=url).start(), beside("standby")
need(old.healthy() and old.client()("SET", "gold", 100) == "OK", "the cluster did not start")
if not catches_up(old, 15):
    finish(False, f"the store is refused: {need(not CONTROL and old.status()['archive']['problem'], 'the archive did not begin')}")
follow(new, url)
# It may take a few tries, since the next cut can also write over the mark before the follower has seen it.
need(until(lambda: new.run("promote", "--yes", timeout=15)[0] == 0, 40), "the standby was not promoted")
time.sleep(10)
say(old.run("status")[1].splitlines()[0])
left = [it.client()("DEBIT", "gold", 100) for it in (old, new)]
finish(left == [0, 0], f"10 s after the promotion, a debit of all the gold gets {left[0]!r} on the old cluster and {left[1]!r} on the new")
