"""A caller's `score_cast_func` that raises IndexError leaves a Python session in doubt for ever.

Promises: a session has redis-py's methods, with the same arguments (P235), and `resolve` ends a doubt (P229).
Trigger: no fault. The function looks a score up in a list that is too short. With --control it raises ValueError instead.
"""

from contextlib import suppress

import tidemark
from rig.case import CONTROL, finish
from rig.client import PORT
from rig.cluster import start_up


def league(score: bytes | float) -> object:
    return int("none") if CONTROL else ["bronze", "silver"][int(float(score))]


start_up()
session = tidemark.Client(f"redis://127.0.0.1:{PORT}").session()
session.zadd("board", {"ann": 3})
with suppress(IndexError, ValueError):
    session.zrange("board", 0, -1, withscores=True, score_cast_func=league)
for _ in range(5):
    if session.in_doubt:
        with suppress(IndexError, ValueError):
            session.resolve()
finish(session.in_doubt, f"after up to five resolves, the command in doubt is {session.in_doubt}")
