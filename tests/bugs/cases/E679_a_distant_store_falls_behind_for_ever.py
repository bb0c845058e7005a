# Expected to fail: open bug E679.
"""If each request to the store takes over a third of a second, the archive falls ever further behind, even for a cluster that is idle.

Promise: the archive "is normally about two seconds behind". A standby is "a moment behind the archive", and a switchover needs a lag under five seconds.

Trigger: a proxy holds each request to S3 for half a second. It limits no bandwidth.

With --control it holds each for a quarter.
"""

import os
import socket
import time

from rig.archives import archive_of, archiving
from rig.case import CONTROL, finish_timed, in_background
from rig.cluster import Fleet
from rig.s3 import S3_PORT, start_minio


def pump(source: socket.socket, target: socket.socket) -> None:
    while data := source.recv(1 << 16):
        if data.startswith((b"GET /", b"PUT /", b"POST /")):
            time.sleep(0.25 if CONTROL else 0.5)
        target.sendall(data)
    target.shutdown(socket.SHUT_WR)


def proxy() -> None:
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", S3_PORT))
        in_background(lambda near=near, far=far: pump(near, far))
        in_background(lambda near=near, far=far: pump(far, near))


url, server = start_minio(), socket.create_server(("127.0.0.1", S3_PORT + 100))
in_background(proxy)
os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{S3_PORT + 100}"
fleet, lags = archiving(Fleet("cluster", 1, shards=4, archive=url).start()), []
for _ in range(9):
    time.sleep(5)
    lags.append(archive_of(fleet)["lag_ms"] // 1000)
finish_timed(lags[-1] > 12, f"the archive's lag in seconds, every five: {lags}")
