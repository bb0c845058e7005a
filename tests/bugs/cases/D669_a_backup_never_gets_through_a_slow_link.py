"""Guards against this: a backup to S3 always fails if the link carries under about 4.5 MB/s (36 Mbit/s), since eight parts of 16 MiB must each be sent within 30 s.

Promise: a backup "can go to `s3://bucket/prefix`".

Trigger: a shard of 150 MB, and a link that carries a steady 3 MB/s.

With --control the same data is on 16 shards, so that each file is one small request, and the link is the same.
"""

from rig.archives import beside
from rig.case import CONTROL, finish
from rig.s3 import URL, Proxy, fill, start_minio

start_minio()
link, fleet = Proxy(upload_rate=3e6), beside("cluster", shards=16 if CONTROL else 1)
fill(fleet, 150)
code, said = fleet.run("backup", URL, timeout=200)
finish(code != 0, f"after {link.uploaded / 1e6:.0f} MB, the backup exited with {code}: {said[-300:]}")
