"""Guards against this: a cluster that was down while its standby was promoted serves when it starts again, and confirms writes before it has read the mark.

Promise: 1 and 7. The contract says that the old cluster "serves until it sees the mark, so stop it first". This one was stopped first,
and the mark is there before it starts, as when a machine with the service enabled is rebooted. Its store answers every request.

Trigger: the old cluster is stopped, the standby is promoted, and the old one starts again, 50 ms from its store. A client keeps trying it.

With --control the old cluster has seen the mark before it is stopped.
"""

import time

from rig.archives import archiving, beside, follow
from rig.case import CONTROL, finish, need, until
from rig.client import call
from rig.cluster import Fleet
from rig.s3 import Answer, Proxy, request, start_minio


def treat(method: str, target: str, body: bytes, headers: dict[str, str]) -> Answer:
    time.sleep(0.05)
    return request(method, target, body, headers)


url = start_minio()
old, new = archiving(Fleet("old", 1, shards=4, archive=url).start()), beside("standby")
follow(new, url)
if not CONTROL:
    old.stop()
need(new.run("promote", "--yes")[0] == 0, "the standby was not promoted")
if CONTROL:
    need(until(lambda: "for good" in " ".join(old.complaints()), 20), "the old cluster did not close")
    old.stop()
Proxy(treat)
old.start()
times, end = [], time.time() + 10
while time.time() < end:
    if isinstance(call(0, "INCR", "purchases"), int):
        times.append(time.time())
    time.sleep(0.005)
span = times[-1] - times[0] if times else 0
finish(times, f"after the promotion, the old cluster's durable port confirmed {len(times)} writes in {span:.1f} s, which no open cluster has")
