"""Promise: operations.md, Import from Redis: "the import stops if the source has restarted" (P181).

Trigger: the source's machine loses power while `import` waits for a reply, and is back ten seconds later. A machine that loses power closes
no connection, so `import` waits for ever, with no word.
In the control only the server is killed and started again, and its kernel closes the connection.
"""

import signal
import time
from pathlib import Path

from rig.case import BIN, CONTROL, TMP, finish_timed, need, until
from rig.cluster import start_fleet
from rig.network import heal, nft
from rig.processes import sh, signal_all, spawn
from rig.servers import redis_server

KEYS, PATIENCE = 300_000, 100
fleet, source = start_fleet(1, 4), redis_server(7000, "--enable-debug-command", "yes")
need(source("DEBUG", "POPULATE", KEYS) == "OK", "the source has no keys")
pid = int(source("INFO", "server").split(b"process_id:")[1].split()[0])
run = spawn([BIN, "import", "127.0.0.1:7000", "--config", fleet.config], f"{TMP}/import.out")
need(until(lambda: fleet.client()("DBSIZE") != 0, 30, 0.05), "the import did not begin")
signal_all([pid], signal.SIGSTOP)
need(until(lambda: any(line.split()[0] != "0" for line in sh("ss -Htn state established sport 7000").splitlines()), 30), "no request came")
time.sleep(1)  # Until the source's kernel has acknowledged it.
if not CONTROL:
    nft("table ip cut { chain c { type filter hook input priority 0; tcp sport 7000 drop; tcp dport 7000 drop; }; }")
signal_all([pid], signal.SIGKILL)
time.sleep(10)
heal()
redis_server(7000)
until(lambda: run.poll() is not None, PATIENCE)
finish_timed(
    run.poll() is None, f"import's exit status is {run.poll()}, and its last words: {Path(TMP, 'import.out').read_text().splitlines()[-1]}"
)
