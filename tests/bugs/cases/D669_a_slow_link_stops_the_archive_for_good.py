"""Guards against this: an upload that takes over 30 s is thrown away and begun again, however steadily it goes. So one burst of writes stops the archive for good.

Promise: a cluster "can be restored to any time within `archive_keep`, outside gaps". bucket.rs means a request to "be slow for as long as it is not silent".

Trigger: the link to S3 carries 3 MB/s, and never fails. The cluster is idle, but for one burst of 150 MB, which that link carries in 50 s.

With --control the link is the same, and the same data is written in five bursts, each after the last has been archived.
"""

import time

from rig.archives import archive_of, archiving
from rig.case import CONTROL, finish_timed, say, until
from rig.cluster import Fleet
from rig.s3 import URL, Proxy, fill, start_minio

start_minio()
link, fleet, began = Proxy(upload_rate=3e6), archiving(Fleet("source", 1, shards=4, archive=URL).start()), time.time()
for burst in range(5 if CONTROL else 1):
    link.upload_rate = 5e4  # A small upload is kept going, so that the whole burst is one backlog on any machine.
    fill(fleet, 1, "small:")
    time.sleep(2)
    fill(fleet, 30 if CONTROL else 150, f"burst{burst}:")
    time.sleep(2)
    link.upload_rate = 3e6
    time.sleep(4)
    has_caught_up = until(lambda: archive_of(fleet)["lag_ms"] < 3000, began + 150 - time.time(), 1)
say(archive_of(fleet))
lag = archive_of(fleet)["lag_ms"] // 1000
finish_timed(not has_caught_up, f"after {time.time() - began:.0f} s, {link.uploaded / 1e6:.0f} MB has been sent for 150 MB, and the archive is {lag} s behind")
