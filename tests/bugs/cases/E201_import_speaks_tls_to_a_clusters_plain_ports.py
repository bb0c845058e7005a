"""Promise: `import` "copies one server or every master of a cluster" (operations.md; P181).

Trigger: a cluster of Redis 7.0 serves clients with TLS too, has the default `tls-cluster no`, and is named by `rediss://`.
The import must not copy in the clear, and must give a name that works. In the control it is named by its plain port.
"""

import os

from rig.case import CONTROL, TMP, finish, need, until
from rig.cluster import start_fleet
from rig.servers import redis_server
from rig.tls import TlsClient, make_authority, make_certificate

fleet, pki = start_fleet(1, 4), f"{TMP}/pki"
make_authority(pki)
make_certificate(pki)
os.environ["SSL_CERT_FILE"] = f"{pki}/ca.pem"
files = "--tls-cert-file", f"{pki}/tidemark.pem", "--tls-key-file", f"{pki}/tidemark.key", "--tls-ca-cert-file", f"{pki}/ca.pem"
master = redis_server(7000, "--cluster-enabled", "yes", "--tls-port", 7100, "--tls-auth-clients", "no", *files)
master("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
need(until(lambda: b"cluster_state:ok" in master("CLUSTER", "INFO"), 30), "the Redis Cluster did not form")
need(TlsClient(7100, "127.0.0.1", 30)("CLUSTER", "SLOTS")[0][2][1] == 7000, "this Redis lists its TLS port")
master("SET", "gold", 100)
if not CONTROL:
    status, words = fleet.run("import", "rediss://127.0.0.1:7100")
    if status == 0 or "silent" in words or "redis://127.0.0.1:7000" not in words:
        finish(True, words)
status, words = fleet.run("import", "redis://127.0.0.1:7000")
finish(status != 0 or fleet.client()("GET", "gold") != b"100", words)
