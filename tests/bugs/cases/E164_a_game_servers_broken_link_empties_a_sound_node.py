"""One game server that cannot reach one worker makes a sound cluster unhealthy, and has that worker's node emptied.

Promises: `healthy` is true when every shard serves and has all its copies, P48 (no client harms another). The status blames a gateway
and a node that are sound.
Trigger: a native client with the peer secret, which docs/operations.md gives to any that passes tokens, loses its path to one worker.
All links between nodes work.

The control's client has no peer secret.
"""

import ctypes as C
import time
from pathlib import Path

from rig.case import BIN, CONTROL, finish_timed, in_background
from rig.client import PORT
from rig.cluster import Cluster, start
from rig.network import nft
from rig.slots import tags

cluster = start(Cluster("c", "--shards", 6, "--nodes", 3, "--workers", 3, "--copies", 2))
library = C.CDLL(str(Path(BIN).with_name("libtidemark.so")))


class Bytes(C.Structure):
    _fields_ = [("data", C.c_char_p), ("length", C.c_size_t)]


class Options(C.Structure):
    _fields_ = [("password", C.c_char_p), ("secret", C.c_char_p), ("ca", C.c_char_p), ("timeouts", C.c_uint64)]


client, options = C.c_uint64(), Options(None, None if CONTROL else Path(cluster.dir, "coordinator/peer-secret").read_bytes().strip())
assert library.tidemark_connect(f"127.0.0.10:{PORT}".encode(), C.byref(options), C.byref(client)) == 0


def play(key):
    session = C.c_uint64()
    library.tidemark_session_new(client, C.byref(session))
    while True:
        library.tidemark_execute(session, (Bytes * 2)((b"INCR", 4), (key, len(key))), C.c_size_t(2), None)
        time.sleep(0.05)


for tag in tags(6):
    in_background(lambda key=tag: play(key.encode()))


def last_worker(status):
    return next(it for it in status["processes"] if it["role"] == "worker" and it["node"] == 2)


host, port = last_worker(cluster.status())["address"].split(":")
time.sleep(1)
nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; ip saddr 127.0.0.1 ip daddr {host} tcp dport {port} drop; }}; }}")
seen = [cluster.status() for _ in range(30) if not time.sleep(1)]
unhealthy, emptied = sum(not it["healthy"] for it in seen), sum(not last_worker(it)["shards"] for it in seen)
finish_timed(
    unhealthy > 3 or emptied > 0,
    f"of 30 looks, {unhealthy} found the cluster unhealthy, and {emptied} found node 2 emptied {cluster.log('cannot reach')[:1]}",
)
