# Expected to fail: open bug E677.
"""If S3 stores a backup's first object but answers with an error, the whole backup is thrown away, and its URL is called not empty.

Promise: a backup "can go to `s3://bucket/prefix`". Every other request of it survives such an answer, which S3 says to expect.

Trigger: a relay in front of MinIO passes the first PUT on, and answers it with 500. The client library sends it again.

With --control that happens to the third PUT.
"""

import itertools

from rig.case import CONTROL, finish, need, say
from rig.cluster import start_fleet
from rig.s3 import Answer, Proxy, refusal, request, start_minio

puts = itertools.count(1)


def treat(method: str, target: str, body: bytes, headers: dict[str, str]) -> Answer:
    answer = request(method, target, body, headers)
    return refusal(500, "InternalError") if method == "PUT" and next(puts) == (3 if CONTROL else 1) else answer


url, fleet = start_minio(), start_fleet(1, 4)
Proxy(treat)
need(fleet.client()("SET", "gold", 100) == "OK", "the write failed")
code, said = fleet.run("backup", url)
if code:
    say("again:", fleet.run("backup", url))
finish(code != 0, f"the backup exits with {code}: {said}")
