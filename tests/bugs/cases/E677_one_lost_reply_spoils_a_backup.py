# Expected to fail: open bug E677.
"""If S3 stores a backup's first object and the reply is lost, the backup takes its own object for another's. It fails, and that URL is spoilt.

Promise: a backup "can go to `s3://bucket/prefix`", and a request that fails is sent again. The error, "is not empty", is untrue of what the user gave.

Trigger: one connection closes after the server has carried out a PUT. With --complete it is the request that completes a large file.

With --control that connection closes before the server sees the request.
"""

import sys

from rig.archives import beside
from rig.case import CONTROL, finish, need
from rig.s3 import URL, Proxy, fill, request, start_minio

lost = []


def answer(method, target, body, headers):
    if lost or not (method == "POST" and "uploadId" in target if "--complete" in sys.argv else method == "PUT"):
        return request(method, target, body, headers)
    lost.append(CONTROL or request(method, target, body, headers))
    return None


start_minio()
Proxy(answer)
fleet = beside("cluster", shards=1)
fill(fleet, 20)
code, said = fleet.run("backup", URL)
need(lost, "no reply was lost")
finish(code != 0, f"the backup exited with {code}: {said[:200]}" + (f". Run again: {fleet.run('backup', URL)[1]}" if code else ""))
