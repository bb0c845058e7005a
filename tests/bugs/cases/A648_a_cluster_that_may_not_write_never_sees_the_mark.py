"""Guards against this: while its next entry cannot be written, the leader never looks for a mark. So the old cluster confirms writes for ever beside the promoted standby.

Promise: "Promoting ends the archive, and the old cluster closes for good when it sees that". It can read the mark, and asks the store twice a second.

Trigger: the old cluster's key loses its right to write (403 to each PUT), which is a natural way to fence it off. It may still read.

With --control its rights are left alone.
"""

import os
import time

from rig.archives import archive_of, archiving, beside, follow
from rig.case import CONTROL, finish, need, say, until
from rig.cluster import Fleet
from rig.s3 import URL, Proxy, refusal, request, start_minio

start_minio()
direct, is_read_only = dict(os.environ), False
Proxy(lambda method, *rest: refusal(403, "AccessDenied") if is_read_only and method != "GET" else request(method, *rest))
old = archiving(Fleet("source", 1, shards=4, archive=URL).start())
os.environ.update(direct)
standby = beside("standby")
follow(standby, URL)
is_read_only = not CONTROL
time.sleep(2)
code, said = standby.run("promote", "--yes")
need(code == 0, f"promote failed: {said}")
until(lambda: "for good" in " ".join(old.complaints()), 20)
say(f"the old cluster: healthy is {old.status()['healthy']}, and its archive {archive_of(old)}")
replies = [fleet.client().many([("SET", "gold", fleet.dir)])[0] for fleet in (old, standby)]
finish(replies == ["OK", "OK"], f"after the promotion, durable writes to the old cluster and the standby got {replies}")
