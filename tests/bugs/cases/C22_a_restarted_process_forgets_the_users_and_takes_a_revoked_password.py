"""While the users' file has a mistake, a gateway that its supervisor restarts knows no named user. While a password's file has one, it
takes the password that was revoked since the node started, and refuses the present one.

Promise: "A mistake in the users' file ... on a running node is logged, and changes nothing". "After the `mv`, only the new
one is [good]". P51: killing a gateway costs little.

Trigger: a typo in the users' file, or an empty `password.next`, which the node logs and passes over. Later a gateway or worker dies.

With --control the gateway is killed just the same, but the files have no mistake.
"""

import os
import signal
import time

from rig.case import CONTROL, TMP, finish_timed, forbid, need, until
from rig.cluster import Fleet


def write(name, text):
    with open(f"{TMP}/{name}", "w") as file:
        file.write(text)


USERS = "user game on >secret ~* +@all -@dangerous\n"
write("peer-secret", "peers\n")
write("password", "leaked\n")
write("users.acl", USERS)
fleet = Fleet("cluster", 1, shards=2, peer_secret_file="peer-secret", password_file="password", acl_file="users.acl").start()
need(fleet.healthy(), "the cluster did not start")


def admitted():
    logins = {"user game": ["game", "secret"], "the present password": ["fresh"], "the revoked password": ["leaked"]}
    try:
        return [name for name, words in logins.items() if fleet.client()("AUTH", *words) == "OK"]
    except OSError:
        return None


write("password.next", "fresh\n")
time.sleep(1.5)
os.rename(f"{TMP}/password.next", f"{TMP}/password")
time.sleep(1.5)
if not CONTROL:
    write("users.acl", USERS + "usr queue on >other ~* +@all\n")
    write("password.next", "")
time.sleep(1.5)
before = admitted()
need(before == ["user game", "the present password"], f"before the kill it admits {before}")

os.kill(fleet.pids(0, "gateway")[0], signal.SIGKILL)
time.sleep(1)
if not until(lambda: admitted() is not None, 20):
    finish_timed(True, "the gateway did not come back")
time.sleep(2)
after = admitted()
forbid(after not in (None, before), f"the node admitted {before} before its gateway was restarted, and {after} afterwards")
finish_timed(after != before, f"the node admitted {before} before its gateway was restarted, and {after} afterwards")
