"""`sudo tidemark rewind` says `Rewound. Start every node.`, but the coordinator then cannot open the store, and blames the disk.

Promise: P61, and the steps under "Rewind". The guide runs the nodes as the user `tidemark`, and says to run commands "as a user who can
read the secrets", which root is.

Trigger: a rewind of an embedded store by root, in a cluster that is deployed as the guide says.

With --control the rewind is run as the service's user. The script itself must be run by root.
"""

import os
import shutil
import subprocess

from rig.case import BIN, CONTROL, TMP, finish_timed, need, say
from rig.cluster import Fleet
from rig.processes import spawn

USER = {"user": 65534, "group": 65534, "extra_groups": []}
os.chmod(TMP, 0o755)
shutil.copy(BIN, f"{TMP}/tidemark")
fleet = Fleet("cluster", 1, shards=2)
fleet.write_config()
os.chown(fleet.dir, 65534, 65534)


def start():
    fleet.running[0] = spawn(
        [f"{TMP}/tidemark", "node", "--config", fleet.config, "--id", 0],
        log=f"{fleet.dir}/0.log",
        env={"XDG_STATE_HOME": fleet.dir, "TIDEMARK_INIT": "1"},
        **USER,
    )
    return fleet.healthy(20)


store = f"{fleet.dir}/0/coordinator"
need(start() and fleet.client()("SET", "gold", 1) == "OK", "the cluster did not start")
fleet.stop()
subprocess.run(["cp", "-a", store, store + ".old"], check=True)
need(start() and fleet.client()("SET", "gold", 2) == "OK", "the cluster did not start again")
fleet.stop()
shutil.rmtree(store)
os.rename(store + ".old", store)

done = subprocess.run(
    [f"{TMP}/tidemark", "rewind", "--yes", "--config", fleet.config],
    capture_output=True,
    text=True,
    **(USER if CONTROL else {}),
    check=False,
)
say("rewind exits with", done.returncode, "and says:", (done.stdout + done.stderr).splitlines()[-1])
is_healthy = start()
finish_timed(
    done.returncode == 0 and not is_healthy,
    "after the rewind the cluster " + ("serves" if is_healthy else f"does not start: {fleet.complaints()[0]}"),
)
