# Expected to fail: open bug C692.
"""Without D/cluster.toml, `up` serves a guarded cluster's data to anyone, and says nothing.

Promise: `up` keeps its password until it is given --no-password.
Trigger: that file has been deleted, as by someone who finds it damaged, or takes "Rewritten by each `tidemark up`" at its word. With --control it stays.
"""

import os
from pathlib import Path

from rig.case import CONTROL, finish, need
from rig.users import connect, login, start_guarded

cluster = start_guarded(shards=128)
need(login()("SET", "gold", 100) == "OK", "no scene")
cluster.stop()
if not CONTROL:
    os.remove(f"{cluster.dir}/cluster.toml")
cluster.flags = ()
if not cluster.start(30):
    finish(False, "it refuses to start")
reply = connect()("GET", "gold")
finish(reply == b"100", f"a stranger's read got {reply!r}, and `up` said {Path(cluster.out).read_text()[:60]!r}")
