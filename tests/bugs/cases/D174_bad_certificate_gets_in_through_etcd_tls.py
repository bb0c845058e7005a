"""Promise: "A certificate that does not fit its key, its `ca`, the name `tidemark` or the date is logged, and the node keeps the last
good one" (docs/operations.md), and a worker that dies is replaced (P20).

Trigger: `etcd_tls` names the same three files as `tls`. A renewal puts in a certificate of another authority. Each node logs that
nothing changes, but uses it. No new link can be made, so `status` fails, and a worker that restarts never rejoins.
In the control `etcd_tls` is left to its default, which is those same files.
"""

import shutil
import signal
import ssl
import time

from rig.case import CONTROL, TMP, finish, need, say, until
from rig.client import DURABLE, address
from rig.processes import signal_all
from rig.servers import Etcd
from rig.tls import TlsFleet, make_authority, make_certificate

FILES = {"ca": "ca.pem", "cert": "tidemark.pem", "key": "tidemark.key"}
fleet = TlsFleet("f", 3, shards=6, etcd=[Etcd().start().url])
if not CONTROL:
    fleet.settings |= {f"etcd_tls.{name}": f"{fleet.pki}/{file}" for name, file in FILES.items()}
for directory in (fleet.pki, f"{TMP}/other"):
    make_authority(directory)
    make_certificate(directory)
need(fleet.start().healthy(60), "the cluster did not start")
good = ssl.get_server_certificate((address(0), DURABLE))
for name in ("key", "cert"):
    shutil.copy(f"{TMP}/other/{FILES[name]}", fleet.pki)
need(until(lambda: len(fleet.log("nothing changes")) >= 3, 20), "the mistake was not logged")
time.sleep(2)
is_kept = ssl.get_server_certificate((address(0), DURABLE)) == good
signal_all(fleet.pids(1, "worker"), signal.SIGKILL)
time.sleep(2)
is_healthy = fleet.healthy(15)
say(fleet.log("nothing changes")[-1], fleet.complaints()[:1])
finish(not is_kept, f"node 0 shows the {'last good' if is_kept else 'bad'} certificate, and healthy is {is_healthy}")
