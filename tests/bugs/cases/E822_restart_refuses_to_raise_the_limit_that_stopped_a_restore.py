# Expected to fail: open bug E822.
# Expected to fail: open bug E822.
"""A restore stops at the memory limit, the guide says to raise that, and `tidemark restart` never applies the new limit.

Promise: operations.md: "A restore stops if it takes a worker past its share of `max_memory` ... Raise the limit then" (P60, P174, P300).

Trigger: the restore stops, the operator raises `max_memory`, and runs `restart`. In the control the limit is raised before the restore.
"""

from rig.case import CONTROL, TMP, finish, need, say
from rig.client import fast
from rig.cluster import Fleet, start_fleet
from rig.loads import load_keys

old = start_fleet(1, 2)
load_keys(fast(0), 160, 1_000_000)
need(old.run("backup", f"{TMP}/backup", "--rate", "1GiB")[0] == 0, "no backup was taken")
old.stop()

new = Fleet("new", 1, {"max_memory": "8MiB"}, shards=2).start()
need(new.healthy(), "the new cluster did not start")
if not CONTROL:
    code, output = new.run("restore", f"{TMP}/backup")
    say("restore:", output)
    need(code != 0, "the restore did not stop")
new.tuning["max_memory"] = "1GiB"
new.write_config()
code, output = new.run("restart", "--timeout", 8)
say("restart:", output[-400:])
restored, _ = new.run("restore", f"{TMP}/backup")
finish(restored != 0, f"restart exited with {code}, and the next restore with {restored}")
