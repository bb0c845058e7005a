# Expected to fail: open bug D672.
"""If one node's requests to the archive's store go unanswered, the archive stops for the whole cluster, though two other nodes have every block.

Promise: the archive "is normally about two seconds behind", and with two copies one machine's fault is borne by the others.

Trigger: a node that does not lead reaches S3 through a proxy, which accepts connections and then answers nothing.

With --control the proxy goes on working. With `refuses` it closes each connection at once.
"""

import os
import socket
import sys
import time

from rig.archives import archive_of, archiving
from rig.case import CONTROL, finish_timed, in_background, say
from rig.cluster import Fleet
from rig.s3 import S3_PORT, start_minio
from rig.slots import keys_by_shard

is_broken = False


def pump(source: socket.socket, target: socket.socket) -> None:
    while data := source.recv(1 << 16):
        if not is_broken:
            target.sendall(data)
        elif "refuses" in sys.argv:
            break
    source.shutdown(socket.SHUT_RDWR)


def proxy() -> None:
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", S3_PORT))
        in_background(lambda near=near, far=far: pump(near, far))
        in_background(lambda near=near, far=far: pump(far, near))


fleet = Fleet("cluster", 3, shards=6, copies=2, archive=start_minio()).start(0, 1)
server = socket.create_server(("127.0.0.1", S3_PORT + 100))
in_background(proxy)
os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{S3_PORT + 100}"
client = archiving(fleet.start(2)).client(0)
is_broken, lags = not CONTROL, []
for second in range(75):
    client.many([("INCR", key) for key in keys_by_shard(6)])
    time.sleep(1)
    lags.append(archive_of(fleet)["lag_ms"] // 1000)
    if second % 15 == 14:
        say(archive_of(fleet))
finish_timed(min(lags[-15:]) > 20, f"the archive's lag in seconds, every fifth: {lags[::5]}")
