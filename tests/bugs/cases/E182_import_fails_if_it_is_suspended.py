"""Promise: `import` copies a server while it serves (P181), and a pause may cost only time.

Trigger: the command is suspended and continued, as by Ctrl-Z and `bg`. It fails with `Interrupted system call`. A rerun is refused without
`--overwrite`, which would delete whatever others have written meanwhile.
In the control it is not suspended.
"""

import signal
import time
from pathlib import Path

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.servers import redis_server

fleet, source = start_fleet(1, 4), redis_server(7000)
target = fleet.client()
source("EVAL", "for n = 1, 50000 do redis.call('SET', 'k' .. n, n) end", 0)
run = spawn([BIN, "import", "127.0.0.1:7000", "--config", fleet.config], f"{TMP}/import.out")
need(until(lambda: target("DBSIZE") > 0, 10, 0.01), "the import copied nothing")
for _ in range(0 if CONTROL else 20):
    for number in signal.SIGSTOP, signal.SIGCONT:
        run.send_signal(number)
        time.sleep(0.02)
status, words = run.wait(120), Path(f"{TMP}/import.out").read_text().splitlines()[-1]
need(status == 0 or "Interrupted" in words, words)
finish(status != 0, f"import exits with {status}: {words}")
