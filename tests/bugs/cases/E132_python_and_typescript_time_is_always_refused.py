"""`session.time()` exists in Python and TypeScript, and is always refused.

Promises: a method for each command that a session can run, with redis-py's replies. TIME works in the native libraries.
Trigger: plain use, with no fault.

The control calls `echo`.
"""

import tidemark
from rig.case import CONTROL, finish, need
from rig.client import PORT
from rig.cluster import Cluster

cluster = Cluster("c", "--shards", 4, "--workers", 2)
need(cluster.start(), "the cluster did not start")
session = tidemark.Client(f"redis://127.0.0.1:{PORT}").session()
try:
    reply = session.echo("hello") if CONTROL else session.time()
except Exception as error:  # noqa: BLE001 (whatever it raises is the outcome)
    finish(True, f"session.time() raised {type(error).__name__}: {error}")
finish(False, f"it gave {reply}")
