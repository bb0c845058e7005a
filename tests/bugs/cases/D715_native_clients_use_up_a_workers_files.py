# Expected to fail: open bug D715.
"""Native clients, however idle, can take all of a worker's file descriptors. It then cannot write its log, so nobody's writes commit.

Promise: "Nothing that a client sends costs a rollback or harms another client" (P48), and P20. For connections, the manual says that a
worker keeps to a quarter of its file limit, and that a client past that gets an error (clients, Limits).

Trigger: plain use. A node runs under `ulimit -n 1024`, which it accepts. Then 600 game servers connect with the C library, and each
reads one key. A Redis client that was there before goes on writing 10 kB values on the durable port.

With --control there are 100 game servers.
"""

import ctypes as C
import os
import time

from rig.case import CONTROL, finish_timed, in_background, need, say
from rig.client import PORT, address, durable, is_refused
from rig.cluster import Fleet
from rig.programs import C_LIBRARY

fleet = Fleet("fleet", 1, shards=16).start(wrapper=["prlimit", "--nofile=1024"])
need(fleet.healthy(), "the cluster did not start")
writer, library, served = durable(0), C.CDLL(C_LIBRARY), []
need(writer("SET", "motd", "hello") == "OK", "the cluster took no write")


class Bytes(C.Structure):
    _fields_ = [("data", C.c_char_p), ("length", C.c_size_t)]


def game_server():
    client, session = C.c_uint64(), C.c_uint64()
    if library.tidemark_connect(f"{address(0)}:{PORT}".encode(), None, C.byref(client)) == 0:
        library.tidemark_session_new(client, C.byref(session))
        served.append(library.tidemark_execute(session, (Bytes * 2)((b"GET", 3), (b"motd", 4)), C.c_size_t(2), None))


os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])  # So that each client starts one thread.
for _ in range(100 if CONTROL else 600):
    in_background(game_server)
    time.sleep(0.005)
time.sleep(3)
say(len(served), "game servers were served, and the worker has", len(os.listdir(f"/proc/{fleet.pids(0, 'worker')[0]}/fd")), "descriptors open")

replies, end = [], time.time() + 20
while time.time() < end and len(replies) < 5000:
    replies += writer.many([("SET", f"save:{number}", "x" * 10_000) for number in range(50)])
errors = [reply for reply in replies if is_refused(reply)]
finish_timed(errors, f"{len(errors)} of {len(replies)} writes failed, the last with {errors[-1:]}; status says {fleet.complaints()[:1]}")
