"""Each refused FUNCTION LOAD of 150 bytes takes 64 MiB of a worker, outside `max_memory` and Lua's own limits, and keeps it.

Promise: P45: Lua keeps 8 MiB outside the memory limit between scripts. P48: nothing that a client sends harms
another client. A few hundred such commands use up a machine.

Trigger: a library that registers 1,024 functions with one description of 64 KiB. One of the names is taken, so it is refused.

--control sends the same libraries with a description of 8 bytes.
"""

import time

from rig.case import CONTROL, finish_timed, need
from rig.client import is_refused
from rig.processes import resident_mib
from rig.users import login, start_guarded

LIMIT, LOADS = 64, 12
cluster = start_guarded("", "--max-memory", f"{LIMIT}MiB")
client, [worker] = login(), cluster.pids("worker")
client("FUNCTION", "LOAD", "#!lua name=first\nredis.register_function('f1', function() end)")
before = resident_mib(worker)
for number in range(LOADS):
    source = (
        f"#!lua name=l{number}\nlocal d, f = ('x'):rep({8 if CONTROL else 65536}), function() end "
        "for i = 1, 1024 do redis.register_function{function_name='f'..i, callback=f, description=d} end"
    )
    need(is_refused(client("FUNCTION", "LOAD", source)), "a library was not refused")
time.sleep(10)
after = resident_mib(worker)
finish_timed(
    after - before > LIMIT + 8 + 128,
    f"10 s after {LOADS} refused loads of {len(source)} bytes, the empty worker has {after} MiB, from {before}, under a limit of {LIMIT}",
)
