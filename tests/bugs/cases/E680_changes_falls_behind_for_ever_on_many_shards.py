"""Guards against this: `changes --follow` makes a request for each shard of each cut, so on many shards or a distant store it falls behind without bound.

Promise: docs/archive.md, "To feed a ledger, run it with `--follow`". Once it is `archive_keep` behind, changes are lost to it.

Trigger: 512 shards each take a small write twice a second, which a node stores as one object. The reader's requests take 100 ms each.

With --control the same writes go to 16 shards.
"""

import json
import time
from collections import Counter
from pathlib import Path

from rig.archives import archiving, cut_of
from rig.case import BIN, CONTROL, TMP, finish_timed, in_background, need
from rig.cluster import Fleet
from rig.processes import spawn
from rig.s3 import Answer, Proxy, request, start_minio

requests: Counter[str] = Counter()


def treat(method: str, target: str, body: bytes, headers: dict[str, str]) -> Answer:
    requests[target] += 1
    time.sleep(0.1)
    return request(method, target, body, headers)


def write() -> None:
    while True:
        client.many([("INCR", f"gold:{player}") for player in range(2000)])
        time.sleep(0.4)


url = start_minio()
fleet = archiving(Fleet("fleet", 1, shards=16 if CONTROL else 512, archive=url).start())
client = fleet.client()
Proxy(treat)
in_background(write)
reader = spawn([BIN, "changes", url, "--follow", "--match", "gold:1", "--after", cut_of(fleet)], f"{TMP}/changes")
time.sleep(30)
need(reader.poll() is None, "the reader has ended")
behind = cut_of(fleet) - max(json.loads(line)["cut"] for line in Path(f"{TMP}/changes").read_text().splitlines())
finish_timed(behind > 6, f"after 30 s the reader is {behind} cuts behind. It made {requests.total()} requests for {len(requests)} names")
