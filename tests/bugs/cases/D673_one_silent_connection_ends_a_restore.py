# Expected to fail: open bug D673.
"""A request to S3 that goes silent is never sent again, since it is given up after 30 s, and retries end 10 s after the first try.

Promise: bucket.rs, "A request that fails is sent again". `restore URL` loads the newest cut, and here the store is sound throughout.

Trigger: during a restore one GET gets no answer, as when a NAT or a balancer drops a connection. Every other request is answered at once.

With --control that connection is closed instead.
"""

import time

from rig.archives import archiving, beside, catches_up
from rig.case import CONTROL, finish, need
from rig.cluster import Fleet
from rig.s3 import URL, Proxy, fill, request, start_minio

dropped = []


def answer(method, target, body, headers):
    if dropped or "/data/" not in target:
        return request(method, target, body, headers)
    dropped.append(target)
    return time.sleep(0 if CONTROL else 600)


start_minio()
source = archiving(Fleet("source", 1, shards=4, archive=URL).start())
fill(source, 5)
need(catches_up(source), "the archive stopped")
Proxy(answer)
new = beside("new")
code, said = new.run("restore", URL)
need(dropped, "no request was dropped")
finish(code != 0, f"the restore exited with {code}: {said[-400:]}. DBSIZE gives {new.client()('DBSIZE')}")
