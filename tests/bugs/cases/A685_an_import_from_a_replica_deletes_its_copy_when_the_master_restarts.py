# Expected to fail: open bug A685.
"""If the master restarts empty during an import from its replica, the import deletes the only copy of every key, and exits with 0.

Promise: operations.md, Import: "the import stops if the source has restarted" (P304, P90).

Trigger: a lone server with no files has a replica, which the import names. The first run copies every key, and some then change.
During the second, with `--overwrite`, the master is killed and started again, and the replica follows it.
In the control the import names the master.
"""

import os
import shutil
import time
from pathlib import Path

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.client import PORT, call
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.servers import redis_server

KEYS, MASTER, REPLICA = 300_000, PORT + 2000, PORT + 2001
program = shutil.which("valkey-server") or "redis-server"
flags = "--repl-diskless-sync-delay", 0, "--enable-debug-command", "yes"

fleet, master = start_fleet(1, 4), redis_server(MASTER, *flags, program=program)
need(master("DEBUG", "POPULATE", KEYS) == "OK", "the source took no keys")
replica = redis_server(REPLICA, "--replicaof", "127.0.0.1", MASTER, program=program)
need(until(lambda: replica("DBSIZE") == KEYS, 30), "the replica did not catch up")
source = f"redis://127.0.0.1:{MASTER if CONTROL else REPLICA}"
need(fleet.run("import", source)[0] == 0 and call(0, "DBSIZE") == KEYS, "the first run failed")
master.many([("SET", f"key:{number}", "later") for number in range(0, KEYS, 100)])

output = Path(TMP, "import.out")
second = spawn([BIN, "import", source, "--overwrite", "--config", fleet.config], str(output))
need(until(lambda: "pass 1" in output.read_text(), 30, 0.01), "the second run did not begin")
os.kill(int(master("INFO", "server").split(b"process_id:")[1].split()[0]), 9)
time.sleep(0.1)
Path(TMP, f"redis-{MASTER}", "dump.rdb").unlink(missing_ok=True)
redis_server(MASTER, *flags, program=program)
need(second.poll() is None or CONTROL, "the second run was over before the restart")

code, kept = second.wait(120), call(0, "DBSIZE")
finish(kept != KEYS, f"the import exited with {code} ({output.read_text().splitlines()[-1][:150]}), and the target has {kept} of its {KEYS} keys")
