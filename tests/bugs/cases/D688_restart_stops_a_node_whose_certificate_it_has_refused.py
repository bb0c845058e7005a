# Expected to fail: open bug D688.
"""`tidemark restart` stops a serving node that has already logged that its certificate files are no good, and it never comes back.

Promise: the command gives up "if a node finds a mistake in its new config before it stops", and a node with a bad certificate "keeps the last good one".
Trigger: a renewal has replaced `cert` and not `key`. With --control it has replaced both.
"""

import shutil
import time

from rig.case import CONTROL, TMP, finish, need, until
from rig.client import DURABLE, address
from rig.tls import TlsClient, TlsFleet, make_authority, make_certificate


def serves() -> bool:
    try:
        return bool(TlsClient(DURABLE, address(0), 5)("SET", "key", 1) == "OK")
    except OSError:
        return False


fleet = TlsFleet("fleet", 1, shards=4)
make_authority(fleet.pki)
make_certificate(fleet.pki)
need(fleet.start().healthy(60), "the cluster did not start")

shutil.copytree(fleet.pki, f"{TMP}/new")
make_certificate(f"{TMP}/new")
for name in ["tidemark.pem", "tidemark.key"][: 1 + CONTROL]:
    shutil.copy(f"{TMP}/new/{name}", fleet.pki)
time.sleep(1.5)
need(serves() and fleet.healthy(), "the node did not keep its last good certificate")

code, said = fleet.run("restart", "--timeout", 8)
is_up = until(serves, 5)
finish(not is_up, f"restart exited with {code}, and the node serves: {is_up}; its log ends {fleet.node_log(0)[-1][-160:]!r}")
