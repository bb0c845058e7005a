"""Guards against this: in a MinIO bucket with versioning, each pruning lists every folder that was ever pruned, so its requests grow without bound. No room is freed either.

Promise: the archive keeps `archive_keep`. By default that is a pruning and a folder each minute, so 43,000 listings for each pruning after a month.

Trigger: versioning is on, as replication and object locks require. `archive_keep` is 4 s, so that a second stands for a minute.

With --control it is off.
"""

import time

from rig.archives import archiving
from rig.case import CONTROL, finish, need
from rig.cluster import Fleet
from rig.s3 import URL, Proxy, request, start_minio

listings = []


def answer(method, target, body, headers):
    listings.extend([target] * ("list-type" in target))
    return request(method, target, body, headers)


start_minio()
switch = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
need(CONTROL or request("PUT", "/game?versioning", switch)[0] == 200, "versioning is off")
Proxy(answer)
client, counts = archiving(Fleet("source", 1, shards=4, archive=URL, archive_keep="4s").start()).client(), []
for _ in range(6):
    listings.clear()
    for _ in range(50):
        client("INCR", "sales")
        time.sleep(0.2)
    counts.append(len(listings))
finish(counts[-1] > 2.5 * counts[1], f"listings in each ten seconds: {counts}")
