"""Promise: "Secrets appear in no argument or log" (P66).

Trigger: the source and the cluster each have a password, and the import is given only the files that hold them.
In the control the passwords are in the URLs.
"""

from pathlib import Path

from rig.case import BIN, CONTROL, TMP, finish_timed, forbid, need
from rig.client import DURABLE, Client, is_other
from rig.cluster import start_up
from rig.processes import spawn
from rig.servers import redis_server

Path(f"{TMP}/old").write_text("old-secret\r\n")
Path(f"{TMP}/new").write_text("new-secret\n")
start_up("--password-file", f"{TMP}/new")
source = redis_server(7000)
need(source.many([("SET", "gold", 100), ("CONFIG", "SET", "requirepass", "old-secret")]) == ["OK", "OK"], "the source has no password")
if CONTROL:
    args = ["redis://:old-secret@127.0.0.1:7000", "--to", f"redis://:new-secret@127.0.0.1:{DURABLE}"]
else:
    args = ["127.0.0.1:7000", "--source-password-file", f"{TMP}/old", "--to", f"127.0.0.1:{DURABLE}", "--to-password-file", f"{TMP}/new"]
status = spawn([BIN, "import", *args], f"{TMP}/import.out").wait(120)
_, gold = Client(DURABLE, begins=False).many([("AUTH", "new-secret"), ("GET", "gold")])
forbid(status == 0 and is_other(gold, b"100"), f"import exits with 0, and the cluster has {gold!r}")
finish_timed(status != 0 or gold != b"100", f"import exits with {status}, and the cluster has {gold!r}")
