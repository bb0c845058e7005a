"""Guards against this: after root has promoted a standby, the old cluster stays healthy and goes on confirming writes that the standby will never have.

Promise: "Promoting ends the archive, and the old cluster closes for good when it sees that", which takes about a second.
Trigger: the nodes run as a user of their own, and root runs `promote` with the umask 027. With --control its umask is 022.
"""

import os
from pathlib import Path

from rig.case import BIN, CONTROL, TMP, finish, need, until
from rig.client import address, call, is_refused
from rig.cluster import Fleet
from rig.processes import spawn

SERVICE = 65534
ARCHIVE = f"{TMP}/archive"


def start(name: str, host: int, **settings: object) -> Fleet:
    fleet = Fleet(name, 1, shards=4, **settings)
    fleet.nodes[0]["address"] = address(host)
    os.chown(fleet.dir, SERVICE, SERVICE)
    fleet.start(wrapper=["setpriv", f"--reuid={SERVICE}", f"--regid={SERVICE}", "--clear-groups"])
    need(fleet.healthy(60), f"{name} did not start")
    return fleet


os.umask(0o022)
os.chmod(TMP, 0o755)
os.mkdir(ARCHIVE)
os.chown(ARCHIVE, SERVICE, SERVICE)
old, standby = start("old", 0, archive=ARCHIVE), start("standby", 1)
need(until(lambda: (old.status().get("archive") or {}).get("cut"), 20), "the archive has no cut")
spawn([BIN, "restore", ARCHIVE, "--follow", "--config", standby.config], f"{TMP}/follow.out")
need(until(lambda: "following" in Path(f"{TMP}/follow.out").read_text(), 30), "the standby does not follow")

os.umask(0o022 if CONTROL else 0o027)
code, said = standby.run("promote", "--yes")
need(code == 0, f"the standby was not promoted: {said}")
until(lambda: "for good" in " ".join(old.complaints()), 10)
reply = call(0, "SET", "gold", 100)
finish(not is_refused(reply), f"afterwards the old cluster answers {reply[:30]!r}, and is healthy: {old.status()['healthy']}; the standby has {call(1, 'GET', 'gold')}")
