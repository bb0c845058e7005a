"""After the password has been changed with no restart, a gateway that crashes sometimes takes the old one again as it starts, and refuses
the new one. A connection that logs in then keeps every right.

Promise: "After the `mv`, only the new one is [good]". P65.

Trigger: the steps under "Change the password", and any later crash of a gateway while clients reconnect. It is a race, which was lost
about once in 60 to 250 kills. So that it shows every time, a lease makes opening the password's file take a second, as a slow disk
would.
With --unaided there is no lease, and the gateway is killed for up to 100 s.

With --control the node is restarted once after the change.
"""

import fcntl
import os
import signal
import threading
import time

from rig.case import CONTROL, TMP, finish, need, sys
from rig.client import Err
from rig.cluster import Fleet

IS_AIDED = "--unaided" not in sys.argv
signal.signal(signal.SIGIO, signal.SIG_IGN)


def write(name, text):
    with open(f"{TMP}/{name}", "w") as file:
        file.write(text)


write("peer-secret", "peers\n")
write("password", "leaked\n")
fleet, cores = Fleet("cluster", 1, shards=2, peer_secret_file="peer-secret", password_file="password"), os.sched_getaffinity(0)


def start():
    os.sched_setaffinity(0, [min(cores)])
    fleet.start()
    os.sched_setaffinity(0, cores)
    need(fleet.healthy(), "the cluster did not start")


start()
write("password.next", "fresh\n")
time.sleep(1.5)
os.rename(f"{TMP}/password.next", f"{TMP}/password")
time.sleep(1.5)
if CONTROL:
    fleet.stop()
    start()
need(isinstance(fleet.client()("AUTH", "leaked"), Err), "the old password was not revoked")

end, intruders, kills = time.time() + (15 if IS_AIDED else 100), [], 0


def keep_trying():
    while time.time() < end and not intruders:
        try:
            client = fleet.client(timeout=5)
            if client("AUTH", "leaked") == "OK":
                intruders.append(client)
            else:
                client.socket.recv(1)  # until the gateway dies
        except OSError:
            pass


for _ in range(2):
    threading.Thread(target=keep_trying, daemon=True).start()
while time.time() < end and not intruders:
    with open(f"{TMP}/password") as file:
        try:
            IS_AIDED and fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        except OSError:
            pass
        for pid in fleet.pids(0, "gateway"):
            os.kill(pid, signal.SIGKILL)
            kills += 1
        time.sleep(1 if IS_AIDED else 0)
    time.sleep(0.25)
if not intruders:
    finish(False, f"the revoked password was refused after each of {kills} kills")
time.sleep(2)
finish(
    True,
    f"after kill {kills} the revoked password was accepted, "
    f"and two seconds later that connection's FLUSHALL gives {intruders[0]('FLUSHALL')}",
)
