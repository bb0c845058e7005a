"""With a store that is 50 ms away, every clean stop takes ten seconds and exits with 1, although the archive has everything.

Promise: "It stops cleanly: archives its last commit. If it cannot within ten seconds, the nodes say so and exit with 1", and "The store may be far".

Trigger: each request to MinIO takes 50 ms more, as to S3 in another region. One node, which has been idle for seconds, is stopped.

With --control no request is delayed.
"""

import time

from rig.archives import archiving, catches_up
from rig.case import CONTROL, finish, need
from rig.cluster import Fleet
from rig.processes import tool
from rig.s3 import Answer, Proxy, request, start_minio

DELAY = 0 if CONTROL else 0.05


def treat(method: str, target: str, body: bytes, headers: dict[str, str]) -> Answer:
    time.sleep(DELAY)
    return request(method, target, body, headers)


url = start_minio()
Proxy(treat)
fleet = archiving(Fleet("fleet", 1, shards=4, archive=url).start())
need(fleet.client()("SET", "gold", 1) == "OK" and catches_up(fleet), "the write was not archived")
node, began = fleet.running[0], time.time()
fleet.stop()
seconds, has_all = time.time() - began, '"key":"gold"' in tool("changes", url)[1]
finish(node.returncode, f"the stop took {seconds:.1f} s and exited with {node.returncode}; the archive has the last write: {has_all}; {fleet.log('lacks the last commits: ')}")
