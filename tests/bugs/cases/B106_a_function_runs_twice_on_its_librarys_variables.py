"""One FCALL with a reply of over 64 KiB runs two or three times, and its library's variables keep every run.

Promise: P76 and P37, a function is one operation, and takes effect once at most. P49: in Redis the calls below count 1, 2, 3, 4.

Trigger: a library with a variable, and a large reply. No fault. A long function that is stopped and tried again is cut off half-way in
the same manner.

--control has replies of 1 KB.
"""

from rig.case import CONTROL, finish
from rig.client import DURABLE
from rig.users import login, start_guarded

start_guarded()
game = login(port=DURABLE)
game(
    "FUNCTION",
    "LOAD",
    "#!lua name=l\nlocal n = 0 redis.register_function('page', function(_, args) n = n + 1 return {n, ('x'):rep(args[1])} end)",
)
counts = [login(port=DURABLE)("FCALL", "page", 1, "k", 1000 if CONTROL else 200000)[0] for _ in range(4)]
finish(counts[-1] > 4, f"four calls counted {counts}")
